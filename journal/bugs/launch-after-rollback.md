# Disks that all went back let launches in before guests were compared

**Superseded in part.** A site that reaches no region now also [waits for silent hosts](../design/recovery-protocol.md#doubt-counts-as-loss).

Found by a model, reading the manual, which admitted it. With every replica's disk rolled back across a reboot, a site
gave a forgotten guest's address to a new server, and spent quota that it had paid to others.

**Cause.** Only a restore made launches wait, and the store cannot tell such a rollback from a power cut.

**Fix.** A leader that rebooted together with others, and has seen no leader since, marks every host with the present revision before it
serves. Launches and steps wait for up to 5 s, and then get 503, until each host that is up has listed its guests or is found down. An ordinary election marks nothing.
At first a replica knew of the others' reboots only from their questions, which one that recovered quickly never heard. Their answers now count too.

That alone left a silent host's addresses, and the quota. So each agent now keeps the latest revision that it was shown, and sends it with
its guests. A host that has not attached since its mark, and has seen that revision, proves a loss. The leader then steps down, and the
next begins as after a restore: it waits for every host or its fence, and recounts. One host is enough, so a silent one's neighbours speak for it.

That still missed a loss that only silent hosts saw, as when the other agents' disks went back too. So a site's leader also tells its region its revision, at most every
2 s (`compute/restores/region_witness.py`). After a blackout it asks before it tells any more, and a revision at or past its mark proves a loss in the same way. Launches wait up to 5 s for
the answer, and then go on, as the site may be cut.

At first the site took that mark only along with a host's. So it did not ask if every host was still marked from an earlier blackout, and 19 guests ran under a
limit of 10 (found by a model, testing that fix). Now every blackout marks the site
(`test_the_region_shows_a_loss_though_every_host_is_marked_from_an_earlier_power_cut`).

For a while a site with no host was exempt, because marking every new site shifted the simulator's schedules. Disks that went back to before their first host
then ran 19 guests under a limit of 10 (found by a model, testing the operator's tools). A first start cannot be told from that, so it is marked too. A host that
registers before the region has answered is marked with that revision, and so is a witness in a cut
(`test_disks_that_went_back_to_when_their_site_had_no_host_are_noticed`).

The two tests that this had failed are traced. In `test_ask_of_the_hub_does_not_wait_for_the_sites_disks`, the site's first ask also ended its wait, and so had to
commit first. The region's answer now ends it. `test_an_admins_listing_states_no_age_past_the_bound` needs a page within 10 ms of the bound, and there is none while
the node fetches anew. It now cuts again until it has one.

The region was also told of elections' revisions, and the mark lay past the latest election, which hid the loss of one transaction (found by a model,
reading the code). Both now go by the last transaction, as for hosts (`test_the_region_shows_a_loss_of_one_transaction`).

A replica kept its knowledge of a blackout only in memory, and only until it knew a leader. If that leader died before its marks committed, the next marked nothing,
and 19 guests ran under a limit of 10 (found by a model, testing the operator's tools). It is now in the replica's hard state, until the replica serves or sees a
transaction of its leader commit. That costs up to two more syncs after a power cut (`test_a_loss_is_noticed_though_the_site_is_interrupted_before_it_serves`).

**Not taken.** Waiting for every host after every power cut. One dead host would then stop a site until an operator fenced it, also in a cut.

**Not fixed.** A loss that no host or region in reach has seen. That takes a loss of under 4 s, or a site that is cut while it writes or when it returns, and whose other agents'
disks went back too. It is noticed when a witness returns. A host that is newer than the disks is not waited for.

**Why it cannot be.** Take a site that is cut off and holds rights for five servers. In one history a host dies, and then the site loses
power. In another, five servers are first launched on that host, and every other disk at the site then goes back. Each machine that can
be reached holds the same bytes in both, so the site must answer a launch alike. It has to accept in the first, or one dead host stops a
cut site. Accepting in the second passes the quota.

Addresses set aside for each host would protect those that the
site chooses, but not fixed ones, nor the quota. Holding back what the silent host could have taken leaves a small project nothing. Making
a neighbour store each revision before a host obeys it would close the gap of 4 s, but not the case above, and a dead neighbour would hold up boots.

**Cost.** After a whole site's power cut, launches and steps wait for the agents, and for up to 20 s if a host is dead. An agent syncs one
small file at most every 2 s, and a site that writes costs its region one commit as often. A cut site's launches wait for the first 5 s after a power cut or its first start. A power cut while a site runs both 0.5.0 and this release can be taken for a loss, which costs a recount.

**Test.** The tests of `tests/compute/test_restored_guests.py` from `power_cycle` on. `test_awaited_hosts.py` shows what is not fixed.
