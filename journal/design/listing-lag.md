# Index nodes that stayed behind their peers

*Its rules for passing a node over are superseded by [Fewer rules for a failing index](listing-failover.md).*

**Decision.** A publisher skips a subscriber that owes a confirmation, any peer may join a stalled pull, and a node that
is far behind its peers lists nothing.

**Result.** On overloaded links, the oldest copy stayed within 19 s, where it had grown without bound. An index node's
restart left pages whole, where it had cost 26 s. Simulated, one run each.

## The problem

Under faults at the full peak, some index nodes were over 30 s behind others for a site, and stayed so.
A VM was then in one listing and missing from a later one ([final-check.md](final-check.md)). The ages were
true, but clients read absence as deletion.

`experiments/listing/catching_up.py` reproduces it in two ways, in the simulator with the lab's model of TCP.
That run's logs were not kept, so which cause weighed most in it is not known.

## The causes

1. **Pushes queued without bound.** Nothing was acknowledged, so a link or a processor slower than the stream
   fell behind by a second each second. The late pushes still counted as a sign of life, so no other node took
   the site over.
2. **One pull kept every other peer from a site,** for up to 8 s a part. The congested collector showed the gap
   most often, so it usually got the pull. A pull also ran to its end after something newer had overtaken it.
3. **A whole copy came without tombstones.** A node that had just restarted could not serve a peer that was one
   push behind it, so healthy nodes reloaded whole sites, over the longest links.
4. **A node that knew better answered anyway,** unless over half of all sites were stale.

## What changed

A publisher asks for a confirmation after each 64 kB. A subscriber that owes one for 1.5 s, or for another 64 kB,
is skipped, and later gets one push with the net changes. A faster peer may join a pull, any peer may join a
stalled one, and an overtaken pull stops. A whole copy carries 512 tombstones. A node that a peer has shown to be
behind is passed over after 3 s, and lists nothing after 10 s.

| simulated, one run each | before | after |
|---|---|---|
| Six times the peak's launches at 4% loss, 60 sites, seed 11: the oldest copy | 58 s after 60 s, and growing | at most 19 s |
| One index node restarts, 100 sites, seed 12: pages not whole for | 26 s | 0 s |

None of these changes was measured alone. Both seeds were used while fixing. The first load is more than the longest links carry, so its pages still name sites.

Also tried on that first load: confirming every 24 kB (the oldest copy was 20 s at most), pushes of up to 1 MiB
(26 s), and leaving a silent site's collector alone for 3 s instead of 1.2 (29 s). I expected take-overs to feed the
congestion. They relieve it, as each new collector brings its own links.

## When every node in reach is far behind

| option | why not |
|---|---|
| Answer, and name the site | The wrong answer that this is about. |
| Name every site, as a cut-off endpoint does | It leaves out more rows, not fewer. |
| Send the endpoint to the peer that is ahead | After a heal that can be one node, for 900 endpoints. |
| **503** | Chosen. It costs time, and a client retries. |

A node forgets what a peer offered once that peer has been silent for 15 s. Otherwise a cut site with an index node
could never list again.

## The 22 s after a heal

With 15 of 300 sites healing at the peak, listings once took 22 s to be whole. The old code does not do that
when it has processors to spare: it took 2 s at 300 simulated sites with TCP's backoff, 6 s on 20 real sites, and
4 s on 100 at a quarter of the load. I expected connections left mute by backoff, but the probes close those
during the cut.

That run's own figures (`benchmarks/results/failures.csv`) show over 1% of launches held until about 17 s after the
heal, whenever they were sent. So more than listings was blocked, probably by the handshakes
([full-peak.md](full-peak.md)). Causes 1 to 3 would have added to it. That is an inference: the run was not repeated here.
On those 100 sites the new code took 5 s, and 8 s in a run whose cores were saturated.

## An index that was itself away

In a later check, a page left out nine VMs 0.6 s after its site's heal. The index there had heard from ten sites again, and lacked the last minute of the
rest. The rule above gave it 10 s from when it *learned* that it was behind. We first wrote that down as a limit, which mended nothing.

| option | why not |
|---|---|
| Refuse until it has caught up, as after a restart | Its own site would lose the rows that it had listed all through the cut. |
| Wait for one peer's answer | That peer may have been cut too. |
| Wait 10 s whenever some site is still old | One dead site would then delay every return. |
| **Report every site as past the bound, as during the cut, until every peer has answered and nothing is owed** | Chosen. Endpoints prefer any other node, and an age may be overstated. |

It gives up on silent peers after 10 s. The four new cases, cut or frozen and asked from its own site or another, all failed before. The first version also aged the
healthy site in a fleet of two, which a review caught. A fleet that *splits* still lists on both sides, each without the other's new VMs, and names their sites.

The case for two sites later became a general rule: an index is away only for an asker that it could mislead, and lacking the asker's own site misleads nobody.
Whether it is cut off is settled by the first two fresh sites that it finds, so a page no longer scans them all.

## A last known row that was not shown

In [the final check](final-check.md#1-at-294-s-a-forwarded-show), a show got 503 for a VM launched 0.17 s before its leader's death. The fallback has its own time, and in the simulator
the same faults give the row, whether or not the dead leader fed the index. That run's history was not examined again, so two causes remain:

- **The VM had been deleted.** The look-up came 8.2 s after the launch, and most of the load's VMs live less long. Only a home may answer 404, so 503 is then right.
- **The index lagged.** It can trail a peer for 8 s before it calls itself behind, and its "no row" was final. Listings did name healthy sites at about that time.

The second is mended. An index with no row, whose copy of the site is over 2 s old, sends the asker on, and the latest copy wins. The price is up to four requests for a missing server of a silent site.

## Healthy sites named after a fault at an index node

That check had up to 4% of a second's listings name healthy sites. `python -m experiments.listing.naming` gives far fewer: 0 of 30,000 pages at 300 sites (seed 5), and 0 and 20 of
60,000 at 100 (seeds 1 and 2). Those that were traced came from a node that had restarted 5 or 6 s before. It was ready, but one site that it had loaded early had passed the bound.
A node that has just become ready, or woken, is now passed over while it lacks a site, as one that was cut off already was. Seeds 1 and 2 then gave none, though any change shifts their timing; a test holds the rule.
The simulator's computing takes no time, so the rest of the 4% may be a node that is short of CPU as it rebuilds or wakes. That is not shown.
