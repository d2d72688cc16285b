# A restore showed an action that had succeeded as failed

**Found by** a model, testing the fixes of a site's restore with random histories in the simulator. 18 of 24 showed a difference.

**How it showed.** A server was migrated or evacuated after a backup. After the restore it was ACTIVE on its new host, but its `create` action had failed with "Its host no longer has its guest. Rebuild or delete it."

**Cause.** The former host was heard first. The site missed the guest there, and put that fault on the backup's last action. When the new host brought the true history, the merge kept every error.

**Fix.** A host's account that has a later action than the site's also says how the earlier ones ended.

**Cost.** None.

**Test.** `test_no_action_shows_as_failed_because_its_server_moved_since_the_backup` in `tests/compute/test_what_no_host_keeps.py`.
