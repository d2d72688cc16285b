# A set erased an added server in place of a stand-in

**Fixed.** A launch is marked as a stand-in only if some place has none but lost members (`compute/sets/stand_ins.py`). No release had the bug.

A model, testing [the marks of stand-ins](stand-in-ousted-another-server.md) on real processes, raised a set's count while a stand-in ran, and stopped the added server. When the silent host returned,
the site deleted that server and kept the stand-in. The replacement of a deleted member went the same way in the simulator.

**Cause.** Every launch beyond the count was marked, and a silent member counts. So the added server became a second stand-in for the same place, and the newest goes first.

**Test.** `test_a_server_that_is_added_beside_a_stand_in_is_not_one` in `tests/compute/sets/test_kept_disks.py`.
