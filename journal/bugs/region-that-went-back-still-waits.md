# A region that went back in time can still wait for one absent group

Four cases refused changes for as long as one site or region stayed away. None gives a wrong answer. One is fixed, one cannot be, and
**two are open.** `tests/operations/test_waits_after_going_back.py` has all four.

## Open: most of its nodes reboot while one is at a cut site

Two rebooted replicas cannot tell that their disks are current, so they wait for the third or for a vouch.
[One recorded run](../design/check-of-0.7.0.md#two-more-findings) had 168 such refusals. By their messages, 161 were this case, and five more were launches that lacked quota at the same times.
The last two came 2 s after the cut had healed, while the region was asking the sites for their keys.

A region takes a joint reboot for a loss anyway, so our first plan was to let a majority vouch for itself. We did not build it, as it loses
data in two histories that are safe today.

- One of the two disks went back, and the trustees lost their copies in the same power cut. The third replica then has the only copy of a
  confirmed network, and would drop it on its return.
- The region grew to five, and both disks went back to before that. Each side of a partition is then a majority by its own count.

**Two histories,** with only one reboot. C is cut off in both. In the first, A leads, and B reboots with its disk whole. In the second, A is paused for a moment before the cut, B and C elect a leader and confirm
a write, and B then reboots with its disk from before that. A and B hold the same bytes in both, and hear only each other. Going on is right in the first, and loses that write in the second.

This holds for any design in which two replicas alone confirm a write. If the cut comes well before the reboot, A could have noted with B that C had nothing more, and the patch below does so.
That case is therefore open, and not impossible.

A sound fix needs evidence from outside the region, of its members and of who had every write. [Witnesses](../design/witnesses.md) give a site that. Sites could
be a region's witnesses. That was [built and left out](../design/witnesses-of-regions.md), as one stolen site could then cost the region a write.

## Open: it reboots while another region is down

Any one other region's copy confirms a change of the directory, so the search asks them all. [Moving homes](../design/moving-homes.md) gives the operator a way out.
Neither fix was built.

| Option | Cost |
|---|---|
| Only the sites where its nodes stand confirm | With two of those sites down, no change is confirmed. |
| Another region confirms only once the trustees have noted that it may | A further protocol, with a model to check. |

Both have a second cost. A region shows its sites whatever it holds, [because that is confirmed](../design/shown-once-confirmed.md). It would instead have to wait for the home's word.
If the home died just after a 200, no site would then show that change, unless each region asked the home's sites itself. One region's death is far more common than this case.

A third option is to go on once every site has answered, as the site that acknowledged a change has it too. We did not build it, as it loses confirmed changes
that are safe today if the region's disks did go back: a limit, which the acknowledging site need not store, or any change whose site has also gone back or been retired.

## Fixed: it is restored while one node is cut off

The command refused if a node was silent, and restored replicas started only once all had met. It now goes on without one silent node, and
vouches for the restored replicas if they have not met within 3 s. The store's rules are unchanged, so `verification/recovery` covers that vouch as it does any other.

- All the other members are stopped before any restores, so the absent one can commit nothing. Only one may be absent, as two could be most of the voters of a region that has learners.
- A node that an earlier attempt has stopped is not spared, since nothing would start it again.
- A site's restore still needs every node. Its silent replica may be the only holder of confirmed writes, which a region takes back from other groups.

The first version named only the nodes that answered as voters. The region served, but the third never joined it.

## A limit: it loses power with two trustees, and a site stays dead

In one history, the region and its trustees lose power, and site S stays dead. In another, the region first paid S a project's whole quota, and the
disks that stored that payment then went back. Every machine in reach holds the same bytes in both. A mint that is right in the first passes the limit in the second.

Hosts cannot tell the two apart, as no host sees a deposit. If just two of five trustees lost power and the other three answer, one of those did store the
payment. But it may be [stolen](stolen-trustee-forges-its-copy.md), and show its copy from before. Going on would be right only on the word of that one site.
