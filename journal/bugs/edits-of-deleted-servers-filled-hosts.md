# The edits of deleted servers filled hosts' disks

**Found by** a model, testing [the notes of edits](restore-undid-edits-on-a-down-host.md) on real processes. No release had it.

**How it showed.** A tenant with a quota of 8 servers launched one with full metadata, renamed it and deleted it, 1,600 times in about 70 s. The agent's file of deletes grew to 135 MiB.

**Cause.** Each edit's note has the whole record, and only a later edit of that server replaces it. The file is not replaced until it has a million notes.

**Fix.** A note of over 1 KiB goes out only if the server's own host has not saved the edit within half a second. Dropping it at the delete would not do, as that goes to other hosts.

**Cost.** If a large server's host saved an edit and is lost later, a restore undoes that edit, as in 0.7.0.

**Test.** `test_hosts_keep_no_large_record_of_a_deleted_server` in `tests/compute/test_what_no_host_keeps.py`.
