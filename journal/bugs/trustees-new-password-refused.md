# A login with an admin's trust refused the trustee's new password

**Found by** a model, reading the code. The simulator then showed it.

**How it showed.** In a fleet of three regions, the trustee got a new password. A login with it and an admin's trust got 401.

**Cause.** A region checks such a login again. It first caught up with the homes of the trustor and the project, but not with the trustee's.

**Fix.** It catches up with that home too, if it is behind what the site saw. That is the only cost.

**Test.** `test_a_region_catches_up_with_a_trustees_new_password` in `tests/directory/test_admin_logins.py`.
