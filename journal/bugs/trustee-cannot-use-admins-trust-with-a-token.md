# A trustee cannot exchange a token for an admin's trust

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** The exchange gets 401 and "Log in again", which does not help. A login to the trust with the password works.

**Cause,** by reading. `directory/sign_in.py` marks an unscoped login as elevated only if the user has an admin's role of their own, and the exchange needs that mark.

**Test.** `test_a_trustee_can_exchange_a_new_token_for_an_admins_trust` in `tests/api/identity/test_open_trusts.py` is expected to fail.
