# A renamed network or group makes a restore undo a server's edits

**Found by** a model, testing the operator's tools: a random load under restores lost one server's metadata, with every host up.

Since a backup, a server's network or security group was renamed, or a group that it had left was deleted. The server was also renamed, locked and taken out of another group.
After the restore it had the backup's name, no lock, and that other group again. With the deleted group it also went to ERROR. The doctor found nothing.
On real processes this showed in both runs in which the agent started 8 s after the restore. With the agent running it is a race.

**Cause.** The restored site fetches the project's plan, and `relabelling.relabel` makes the backup's record follow it before the server's host is heard. `rows.save_server` dates that as an edit.
The host's keepsake and the notes then look older, so `adoption._relabel` and `redo_edit` drop them.

**Fix.** Following a plan is no edit, so it dates nothing, and any later account outranks it. That account is then compared with the plan in its turn. A server does not go to ERROR for a deleted group while a host may know that it had left the group.

We first meant to make `relabel` wait for the host. But a fenced host may never return, and the site would ask its region about that project every 2 s until it did.

**Cost.** None.

**Test.** `tests/networks/test_relabelling_in_a_restore.py`.
