# A refusal names a host to a tenant

**Found by** a model, testing on real processes.

**How it shows.** After a power cut, a site's nodes return before its hosts. A member's stop or launch gets a 503 that names a host, which only an admin should see.

**Cause.** `_not_back` in `compute/site/settings.py` puts the name in its message for every caller. So do `_not_heard` and `only_fenced`, after a restore.

**Fix.** The three messages name no host. The name and the remedy travel in the refusal's `for_admins`, which the API adds only for an admin. So whatever quotes or stores the message, such as a set's `reason`, is safe too.

**Cost.** Such a quotation names no host to an admin either.

**Test.** `tests/api/test_hidden_hosts.py`.
