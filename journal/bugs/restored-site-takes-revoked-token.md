# A site that was restored while cut took tokens that had been revoked

**Superseded in part.** Such a site now [refuses logins too](../design/carried-directory.md), and stores its wait through [the recovery protocol](../design/recovery-protocol.md).

Found by a model, testing the operator's tools on real processes.

**Cause.** The restore put back the backup's copy of the directory, which had no evidence against the token.

**Fix.** The first leader after a restore stores that the copy was rolled back, and the mark is cleared once the copy has
caught up with a region. Until then the site takes only tokens that it has signed since. Those carry the restore's
revision, so no clock is compared.

**Cost.** At such a site good tokens get 503 too, and their users must log in again. The site cannot know of a password or
role that changed after its backup, so those logins work there until it heals.

**Test.** `test_a_restored_site_takes_no_token_that_was_revoked_since_its_backup` in `tests/directory/test_ended_access.py`.
