# A disabled project was listed as enabled

**Found by** a model, testing access on real processes.

**How it showed.** A project was disabled while its region was down. `users/ID/projects` showed it as enabled, `auth/projects` offered it, and a login with it as the default project got 401.

**Cause.** Each reader applied the endings itself, and `Accounts.all_grants` forgot the project's. Unscoped logins forgot the grants', and reads of credentials and trusts those of their user and role.

**Fix.** All of them end in `lapses.current`.

**Cost.** Reading a credential or trust also reads its user, project and grant from the local copy.

**Tests.** In `tests/directory/test_pending_endings.py`, the last compares eleven reads before and after the home carries out each of six endings. Another covers the user's lists and the login.
