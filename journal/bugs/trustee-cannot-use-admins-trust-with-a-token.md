# A trustee cannot exchange a token for an admin's trust

**Found by** a model, testing on real processes.

**How it shows.** The exchange gets 401 and "Log in again", which does not help. A login to the trust with the password works.

**Cause.** `directory/sign_in.py` marks an unscoped login as elevated only if the user has an admin's role of their own, and the exchange needs that mark.

**Fix.** A trust with the admin's role counts too. Trusts have no stored index by trustee, so each process keeps one of the admins' trusts in memory. Taking any token was rejected: every site that has seen a member's token could then become an admin.

**Cost.** Such a trustee's unscoped token is signed by a region and lasts four hours, as an admin's does. A process reads all credentials once, at its first unscoped login.

**Test.** `test_a_trustee_can_exchange_a_new_token_for_an_admins_trust` in `tests/api/identity/test_trusts.py`.
