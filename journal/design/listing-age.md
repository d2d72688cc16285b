# Keeping a listing's age true, and small

**Decision.** Watermarks are pushed, and dated by one reading of the publisher's clock every 5 s. Each update carries a
digest of the site's rows. Two collectors share a region, in step with their sites.

**Result.** At 300 simulated sites, the age's p99 is 1,127 to 1,167 ms against a target of 1,500, and an idle site sends
5.4 kbit/s.

## The problem

A listing's age is the oldest of 300 sites' watermarks, so it is a tail by construction: at 1% loss
some site's last message is nearly always being resent. It has to be a true upper bound with no
wall clock, with a p99 under 1.5 s, on under 10 kbit/s for an idle site.

## One clock reading, not a round trip for each message

The plain way to bound an age is to poll: the answer is no older than the question. That is two
messages for each watermark, and a loss in either direction costs a timeout. Instead a subscriber
asks for the publisher's monotonic clock every 5 s, keeps the tightest reading, and places every
pushed watermark relative to it, with 0.2% allowed for drift. Pushes are one-way, and the same
compressed bytes go to all 29 peers. Polling was not built; this was decided on the message count.

The fault test compares every stated age with the true times of acknowledgement, under pauses,
reordering and clock steps. It fails if a watermark is dated at its arrival, and if the endpoint
leaves out the time of its own request. Both were planted to check that.

## A digest, not sequence numbers

Streams break in many ways: a lost push, two collectors at once, trimmed tombstones, a site put
back to an old disk that then reuses its revisions. The first sketch had an epoch, a tombstone
horizon and a base revision, with a rule for each. The last case defeated it, since nothing
raises an epoch when an operator copies old directories back.

Each update now carries the XOR of the hashes of all the site's rows, and is applied only if it
leads there. Every one of those faults becomes "does not fit", and the cure is always to pull more.
It costs 8 bytes a row and a second dictionary look-up for each change.

## Who notices a dead collector

Not the site. Every index node already sees each site's age, so the next in line subscribes when
that passes 2 s. An idle site then sends 3.3 small messages a second to one node: 7.0 kbit/s with
headers, acknowledgements and probes. Feeding both of its region's nodes, as the on-demand
experiment does, measured 13.8 kbit/s.

## One collector in a region, or two

Simulated, 300 sites, 1% loss, one run each:

| | age p99 at the peak | at twice the peak | frames/s when idle |
|---|---|---|---|
| one collects all its region's sites | 1,283 ms | 1,853 ms | 4,295 |
| two share them | 1,281 ms | 1,443 ms | 6,893 |

I expected two to win at the peak, and they do not. A change costs about 100 compressed bytes after
coalescing, so a mean region sends about 30 kB/s, which one lossy connection carries. But a busy
region has no margin, and a stream that falls behind makes whole regions `UNKNOWN`. Two it is. To
pay for it, bare watermarks now go every 0.4 s. At full size that took the idle rate from 5,755 to
4,680 frames/s, and an idle fleet's age p99 is 1,359 ms.

## Two hops in step

Sites pushed every 0.3 s and collectors every 0.2 s, each on its own timer, so a change could wait for
both. A collector now tells each site when to push, in the subscription that it renews anyway, and
publishes 30 ms later. One round of 0.4 s then serves both hops. A site whose packet was lost is
published by itself 0.25 s on. Simulated at 300 sites, one run each, with 30% of the long-lived servers:

| | age p50 / p99 | frames/s at the peak, without pages | WAN | an idle site |
|---|---|---|---|---|
| two timers | 769 / 1,308 ms | 5,803 | 118 Mbit/s | 7.0 kbit/s |
| in step | 809 / 1,269 ms | 4,226 | 102 Mbit/s | 5.8 kbit/s |

The figures in the sections above are from before this change.

## What sets the p99

Real runs gave 1,313 to 1,790 ms against a target of 1,500. With no loss the farthest site reaches about 750: a round of 400, the
round trip to its collector's region (half to carry the push, half as doubt about that clock), and the first hop. Of the samples past the p99, 39-64% had been late
on the short first hop. A packet that is lost twice there holds its connection for 0.7 s, and among 750 pushes a second that is common.
I had expected the long links to be all of it.

A collector now publishes a late site as it arrives, and after 0.25 s turns to another replica, which has its own connection.
`python -m experiments.listing.age_tail`, simulated at 300 sites for 150 s, with seeds 1 to 4, which were also used while making the change:

| | before | after |
|---|---|---|
| The oldest site at an index node, p50 | 751, 733, 749, 745 ms | 723, 715, 721, 725 ms |
| p99 | 1,325, 1,286, 1,244, 1,213 ms | 1,167, 1,127, 1,165, 1,140 ms |
| p99.9 | 1,547-1,613 ms | 1,528-1,621 ms |
| Frames a second | 4,300-4,327 | 4,264-4,288 |
| An idle site: the mean, and the most in 10 s | 5.39 and 5.8 kbit/s | 5.39 and 6.7 kbit/s |

The two changes were not measured apart. Their gain is about 120 ms, where 200 was the aim. One run of 60 s with one replica a site had a p99 of 1,767 ms, 87% of it from the first hop, so bad runs may gain more.
It has not been run on real processes at 300 sites. The first version let the replaced replica push until its subscription lapsed, which took
that site to 10.2 kbit/s for 12 s and failed the test of a slow fleet. It is now told to stop.

CPU did not rise. With both versions sharing one core (`compare full --seconds 10 --no-probes --base 0.05 --pages 0.5`, seeds 23 and 24), the fleet took 2.47 and 2.35 cores
before and 2.44 and 2.31 after. Runs on separate cores of the busy machine had read up to a third higher after the change.

What is left is loss between index nodes. Neither cure is free, and neither was built:

| option | cost, estimated |
|---|---|
| Pull an overdue collector's sites from the region's other index node | About 6% more frames at every index node |
| Send a page to the other node when this one is over 1 s old | A second request for a few pages in a hundred, and for most when CPU is short |

## The age of a site's own rows

A page that fell back on its first answer kept the own rows that it had read before asking again, at an age of 0. A page that waited seconds for an index could
also share a read from the start of that wait. Stating their true age would have put a healthy cut site past the bound at its own endpoint. So the own rows are now read
last, and only a read of the last 60 ms is shared. The fallback searches the mirror, since the first answer may by then be too old to patch.

## Bugs found

- Fuzzing the row check: a row under 34 bytes raised `IndexError`, so a broken site could have
  stopped its collector.
- A costly name pattern used up a whole turn on the block where the last turn ended, and the search
  never moved. The simulator reported it as a livelock.
- By reading: an index that restarted while cut off became ready, and after the heal would have
  listed without the sites that it was still fetching. It now tells its askers to try another node.
- The simulator, on one seed: when the endpoint's own site was electing a leader, the index stood in
  for it with a true age, but a server launched there 3 s before was missing and nothing was named.
  Such a page now names the site, and adds what the local replica has applied.
- The on-demand experiment sent a region's rows in one frame, which took so long that the connection
  was closed as dead. The product's transfers had three parts of 256 KiB in flight, close to the
  same fate, on a connection that quota calls share. Parts are now 64 KiB before compression.
