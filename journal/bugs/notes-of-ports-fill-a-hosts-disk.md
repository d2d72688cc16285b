# Notes of ports can fill a host's disk

**Open.** Found by a model, reading how hosts keep their notes. No disk has been filled this way, and no fix has been tried.

A host starts a new file only once the last has a million notes, and keeps two files. That suited deletes, which are small. A port's note has its whole row, which is 51 kB with the largest tags,
and every edit of a free port adds one on three hosts. By that arithmetic, a tenant who keeps editing one port can take over 100 GB on each.

A limit in bytes alone would let that tenant push other tenants' deletes out. The file should instead be compacted to the last note of each port.

Test, expected to fail: `test_edits_of_one_port_take_bounded_room_on_a_host` in `tests/networks/test_notes_of_ports.py`.
