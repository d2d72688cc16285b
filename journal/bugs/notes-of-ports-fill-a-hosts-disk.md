# Notes of ports could fill a host's disk

**Fixed.** Found by a model, reading how hosts keep their notes. No release had it.

A host started a new file only once the last had a million notes, and kept two files. That suited deletes, which are small. A port's note has its whole row, which is 51 kB with the largest tags,
and every edit of a free port adds one on three hosts. By that arithmetic, a tenant who kept editing one port could take over 100 GB on each.

**Fix.** Once the file has 64 MB, and a quarter of it is rows that later notes replace, the agent copies it without those, syncs the copy and renames it. Deletes, deletions of ports, torn lines and the note after each stay.
A crash or a full disk leaves the file as it was, and the work starts afresh. A limit in bytes alone would have let that tenant push other tenants' deletes out.

**Cost.** The work is spread over the saves that follow, each of which reads or copies 1 MB and eight times what it adds. The copy needs room until it is done.

**Not covered.** A row stays if its host gets no later note of that port, as when the port moves to another site, or later notes go to other hosts.

Tests: `test_edits_of_one_port_take_bounded_room_on_a_host` and `test_tidying_loses_nothing_at_a_crash_or_on_a_full_disk` in `tests/networks/test_notes_of_ports.py`.
