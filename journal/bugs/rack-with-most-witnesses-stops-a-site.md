# A rack with all witnesses but one stops its site

**Found by** a model, testing the [smaller quorums of witnesses](../design/two-witnesses-store.md) on real processes. **It is open** only for a rack that has nearly all of the hosts, as [every host now has a seat](../design/every-host-a-witness.md).

**How it showed.** A follower died with hosts 1, 2, 4, 5 and 7 of eight, or with three hosts of four. Two replicas of three ran, and every write got 503 for the 15 s tried. With hosts 1 to 5 of eight the site served.

**Cause.** Going on without a replica needs two witnesses, and the leader guessed the racks from the hosts' names.

| Option | Verdict |
|---|---|
| Make `await_every_replica` false by default | Both cases pass in the simulator. A power cut that kills a node then needs a vouch. |
| Seat every host | Built later. Names no longer matter, but three of four still stop a site. |

**Two histories.** In the first, a rack dies with node C and all witnesses, and A and B confirm a write. Then A dies, B's disk goes back, and the rack returns. In the second, the whole site
loses power when the rack did, and A stays dead. B, C and every witness hold the same bytes in both. A site that resumes in the second loses the write in the first, so it must not confirm it.
This binds only the hosts that a resumption must hear. Where another rack has two hosts with no seat, knowing the racks would be a fix.
With one witness outside the rack, as in both runs above, the histories match only if that one's disk goes back too. And they show only that a site cannot both go on and resume by itself. The first option gives up the latter.

**Fixed: just after a power cut.** A new leader gave the seats to the first hosts that found it, which could all be in one rack. For 10 s it now names none, unless it has heard every host that had a seat.
If a node dies in a second power cut within those 10 s, the site needs a vouch. `test_the_rack_that_is_first_back_from_a_power_cut_does_not_get_every_seat` shows it.

**Test.** `test_writes_go_on_whichever_hosts_share_a_lost_nodes_rack` in `tests/store/test_witness_choice.py`, which is expected to fail for three hosts of four with the default.
