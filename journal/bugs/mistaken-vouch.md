# A mistaken vouch started no recount

**Superseded for regions** by [every vouch for a region is an accepted loss](../design/doubt-counts-as-loss.md).

**Found by** a model, reading [what the vouch left open](../design/vouching.md#what-remains). It showed in the simulator.

**How it showed.** One disk was put back from a copy while the other replica that had the latest writes was away, and the
operator vouched without `--accept-loss`. The absent replica returned and dropped its committed writes. The group had lost
payments and claims, but never recounted its quota or compared its guests.

**Cause.** Only the operator's option set `restored_at`.

**Fix.** A replica that finds its committed entries contradicted, with no accepted loss to explain it, now announces the
loss itself. The leader steps down when it hears, and the next one begins as after `--accept-loss`.

That shows nothing while the replica stays away. So after any vouch a site also [asks its hosts](launch-after-rollback.md)
what they have seen, before it launches.

A region has no hosts, so it forgot a lowered limit and paid beyond it, or paid the same rights twice. It now asks every other group how far its log had come,
and each site when its ledgers last spoke (`directory/vouch_check.py`). It decides nothing meanwhile, and begins as after a restore if any has seen more than it holds.
A limit always has such a witness, as it is [confirmed only once it is copied](restore-drops-a-fresh-limit.md).

That missed a payment to a site that was now cut, and a pin or a key's claim, which a model found on real processes. So each second in which it has
changed one of those, a region now tells its own sites its revision, and they store it (`directory/milestones.py`). Any one of them shows any longer loss.
A site's aggregates and network count too. Without that, a cut site's aggregate went unlisted (found by a model, testing that fix;
`test_a_region_that_forgot_only_an_aggregate_hears_of_it_again`).

**What remains.** A loss that no answering group or host saw shows only when the absent replica returns, and only if it had learnt that the lost
entries were committed. For a region that is a loss of its last second or so alone, or one while all of its sites are silent. The last test in
`tests/quota/test_mistaken_vouch.py` shows the first.

No rule closes that wholly. Take two histories that end with a vouch while some sites are cut. In one the region never paid a project's rights. In the
other it paid them to a cut site, and only cut machines and the absent replica have heard. Every machine that can be reached holds the same bytes, so
the project's first launch gets the same answer. A refusal lets a cut site stop every new project of that region, and a 202 passes the limit. Holding each payment
until a third group has stored its revision would add a round trip to it, and only raise the number of cut sites that this takes from one to two.

**Not taken.** Treating every vouch as a restore would close that. But after a power cut a host is often dead too, and a
restored site launches nothing until each has reported, so an honest vouch would no longer end the wait. A restored region likewise makes no rights until every site has answered.

**Cost.** One election, and a restore's recount, after a mistaken vouch. After any vouch for a site, launches wait for its agents, and for up to 20 s if a host is dead.
After any vouch for a region, its directory, quotas, pins and claims wait for a round trip to every group, and for 5 to 7 s if one is silent. A site's stolen key can turn that vouch into a recount.
A region that is changing those commits one more transaction a second, and so does each of its sites.

**Tests.** `tests/quota/test_mistaken_vouch.py`, the last in `tests/compute/test_restored_claims.py`, `test_a_group_acts_as_restored_once_when_its_loss_is_known` in `tests/store/test_vouching.py`, and
`test_a_host_shows_that_a_vouch_was_mistaken_while_the_other_replica_stays_away` in `tests/compute/test_restored_guests.py`.
