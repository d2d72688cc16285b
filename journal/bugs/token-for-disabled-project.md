# A login that raced a change got a lasting token for a disabled project

Found by a model, testing the listings and the directory on real processes, with no fault.

**How it showed.** An admin disabled a project and then gave a user a role in it. A login at a site that had neither change
got a token that launched servers for its whole life.

**Cause.** The login read the project, caught up to find the grant, and stamped the token with the later of their two
sequences. So the token claimed to have seen the change that it had missed. A copy between two batches of the log does the
same to a lost role, as the log keeps only a record's last change.

**Fix.** A token names the version of each record that was read, and each is judged against its own. A token of a disabled
user or project is void outright, and enabling one voids whatever was signed before, which covers tokens from 0.5.0.
Reading both records again would have mended the first case only.

**Cost.** A token has 316 characters, where it had about 290. A 0.5.0 node ignores the new fields.

**Test.** The first two tests of `tests/directory/test_ended_access.py`.
