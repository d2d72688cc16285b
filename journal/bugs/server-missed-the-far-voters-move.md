# A server that missed its hub's change of parent never came back

Found by the simulator, on seed 58 of `hubs`.

**How it showed.** One server of a hub of two was off while the far voter moved to a new parent. It then stayed recovering for good.

**Cause.** It dropped the new far voter's answers, as neither its log nor its map named that node. It could get a newer map only from its own store, once it had recovered.

**Fix.** A recovering server believes the best log that it has heard of. One that finds no leader also tries every node of its parent, and asks its region which parent that is.

**Tests.** `test_a_server_that_missed_a_change_of_parent_comes_back` and the one after it, in `tests/hubs/test_two_servers.py`.
