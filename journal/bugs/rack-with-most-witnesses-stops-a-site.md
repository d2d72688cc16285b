# A rack with all witnesses but one stops its site

**Found by** a model, testing the [smaller quorums of witnesses](../design/two-witnesses-store.md) on real processes. **It is open.**

**How it showed.** A follower died with hosts 1, 2, 4, 5 and 7 of eight, or with three hosts of four. Two replicas of three ran, and every write got 503 for the 15 s tried. With hosts 1 to 5 of eight the site served.

**Cause.** Going on without a replica needs two witnesses, and the leader guesses the racks from the hosts' names.

| Option | Verdict |
|---|---|
| Make `await_every_replica` false by default | Both cases pass in the simulator. A power cut that kills a node then needs a vouch. |
| Seat every host | Not built. Names would not matter, but three of four would still stop a site, and one dead host would spoil every resumption. |

**Test.** `test_writes_go_on_whichever_hosts_share_a_lost_nodes_rack` in `tests/store/test_witness_choice.py`, which is expected to fail with the default.
