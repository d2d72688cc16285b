# An evacuation strands the server that needs a device

**Found by** a model, testing hosts and placement.

**How it shows.** A dead host's two servers both fit elsewhere. The larger, ordinary one takes the only host with a free device, and the one that needs it stays behind.

**Cause in 0.7.0.** `compute/site/emptying.py` moves the largest server first, and placement does not spare hosts with scarce devices.

**Fix.** `compute/site/departures.py` moves first the servers that the fewest hosts can take. That alone fails when several servers need all of a few hosts,
so each also goes last to the hosts that later ones need for pins, an aggregate or anti-affinity. Drains and rescues share this.
`left_copies.to_return_to` measured a pinned guest against ordinary room, and now counts its pins. That was found by reading, and has no test.

**Cost.** Each batch first looks for hosts for each kind of server. It is still a heuristic, and a very tight site can leave one behind.

**Test.** `test_an_evacuation_leaves_the_last_devices_to_the_server_that_needs_one` in `tests/compute/test_scarce_room.py`.
A tight case is expected to fail in `tests/compute/test_open_rare_cases.py`: servers of 4, 3 and 3 cores, for hosts with 6 and 4 free.
