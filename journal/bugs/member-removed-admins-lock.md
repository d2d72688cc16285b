# A member removed an admin's lock

**Found by** a model, reading the code behind the promises.

**How it showed.** An admin locked a server with a token for the tenant's project. A member unlocked and deleted it.

**Cause.** Whose lock it was went by the token's project, and not by its role.

**Fix.** It goes by the role.

**Cost.** A lock that was set that way before the upgrade stays the owner's until an admin locks the server again.

**Test.** `tests/compute/test_locks.py`.
