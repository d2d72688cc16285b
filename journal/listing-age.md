# Keeping a listing's age true, and small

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
