# A restore undid a delete whose host was down, and forgot keys

**Fixed.** Found by a model, reading the release's stated limits and then trying them on real processes.

A server was deleted, with 204, while its host's agent was dead. After a restore it was ACTIVE again. And the key of a server that had come and gone since the backup launched a new one.

Other hosts were told only of deletes that had ended, and one on a down host does not end. No note of a delete had its key. A delete now goes to other hosts unless its own
confirms it within a second, and it carries the key ([design](../design/notes-for-a-restore.md)).

A restored site takes back every key that it lost, as it cannot know when one was last repeated. So a key that had expired is held for one more life.
Action histories since the backup are still lost.

Tests: `test_other_hosts_keep_a_delete_that_its_own_did_not_save` in `tests/compute/test_recalled_deletes.py`, and
`test_the_key_of_a_server_that_came_and_went_since_the_backup_is_kept` in `tests/compute/test_restored_keys.py`.
