# A restore lost free ports, and brought deleted ones back

**Fixed.** Found by a model, reading the release's stated limits and then trying them on real processes.

A site was restored with all its hosts up. An acknowledged port got 404, two deleted ones were back, and the project had five ports under a limit of four.

Only the site stored a port or floating address that no server had. Each change to one now goes to three hosts, and comes back with their deletes.
[The design](../design/notes-for-a-restore.md) has the costs, and what can still be lost.

The first version failed on a port whose network has no subnet, and so no address. The simulator's `networks` seeds 6 and 15 found that.

Test: `test_a_restore_undoes_no_change_to_a_port_or_floating_ip` in `tests/networks/test_free_ports_in_a_restore.py`. It draws histories of every kind of change, restores any
of their backups, and shuffles the notes. The tests that had asserted the loss now run with hosts that have lost their notes.
