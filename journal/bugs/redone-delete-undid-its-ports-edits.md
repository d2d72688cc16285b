# A delete that a restored site did again undid later changes to its port

**Fixed.** Found by a model, testing the notes that hosts keep for a restore, on real processes.

After a backup, a server was deleted, and its port was renamed and lost its security group. The restored site heard the server's host first, and the port had its old name and group for good. With that host last, it kept the edit.

Finishing the delete freed the port and stamped it with a new revision, which outranked every note and keepsake that was yet to come.
A port that has not changed since the restore now gets its old revision plus one when its server lets it go, so any later account counts.

Test: `test_a_delete_that_is_done_again_undoes_no_later_change_to_its_port` in `tests/networks/test_notes_of_ports.py`.
