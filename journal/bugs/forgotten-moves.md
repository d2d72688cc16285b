# A region that forgets everything about a moved port can lose or revive it

**Open.** Two tests in `tests/networks/test_moving_ports.py` are expected to fail.

Both need three things together: the region is restored from a backup, all its deposits are lost, and no copy of the directory had the change.

- The port had moved since the backup, and is frozen for a second move that the region has not heard of. It ends at no site. The likely cause is that `networks/recovery.py` leaves a frozen port out of those that have arrived.
- The move is in the backup, and the port was deleted afterwards. It comes back.

No address was given twice in either case. No fix has been tried.
