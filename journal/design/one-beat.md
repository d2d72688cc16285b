# Slow jobs on the heartbeat

**Decision.** A slow job sleeps on `runtime.beat`, and wakes with the replica's next heartbeat once it is due. With two cheaper checks, that takes an idle site's three nodes
from 13.8 to 12.0 ms of CPU a second. No timer of the store's changed, so failover is as quick as it was. **The target was three eighths less, and this is an eighth.**

## The problem

At 5,000 sites, about half of a site's CPU is what it would use with no load. A job that does nothing still costs about 0.12 ms each time, as it wakes the process with cold caches.
This is where an idle site's time went, with every callback traced, which adds 2 ms:

| Cause | ms a second | Wake-ups a second |
|---|---|---|
| Heartbeats: the leader's tick, receiving them, and the replicas' reviews | 4.8 | 13.6 |
| Pushes to the listing index, with the read that dates each | 2.8 | 7.6 |
| Witnesses' polls | 2.5 | 5.7 |
| Checking connections, and measuring strain | 1.0 | 3.7 |
| Asking whether this is still the site | 0.8 | 2.5 |
| Hosts' liveness | 0.7 | 2.0 |
| Some twenty other jobs | 2.8 | 11.3 |
| All | 15.4 | 46.4 |

## Each change by itself

Three labs of three sites ran side by side, on three cores of a busy machine with Python 3.11. Each cell has three spans of 15 s, after a minute's rest.

| Variant | Nodes' CPU, ms a second | Loops' wake-ups | The agent's CPU |
|---|---|---|---|
| Before | 13.8, 13.7, 14.3 | 48.5, 47.1, 48.1 | 2.8, 2.8, 2.9 |
| Cheaper checks alone | 13.4, 13.4, 14.3 | 50.2, 48.8, 50.7 | 2.8, 2.7, 3.0 |
| **With the beat** | 12.0, 11.8, 13.0 | 41.9, 40.4, 43.5 | 2.1, 2.0, 2.4 |

The cheaper checks are that a witness's seals are not verified again while its statement stays the same, and that liveness looks at no single host while none is overdue.
I expected more of them, as they save a tenth of the bytecodes. They save 2% of the time, so it is the waking that costs. The agent gains because its witnesses' polls are now answered together.

## Late, and never early

A first prototype woke a job at the last heartbeat *before* it was due. But several jobs count their rounds as time, and would then blame a host too soon.
So a sleep ends at most 0.02 s early and 0.32 s late. In an idle site heartbeats are 0.251 s apart, so a sleep of whole half seconds is hardly late at all. In a busy one the beat rings every 0.2 s or oftener.

A grid of timers with no link to the store would be simpler, but a follower is woken by its leader's messages, which keep to no grid of its own.

## What stands in the way

| Still on its own timer | Why | What would move it |
|---|---|---|
| Hosts' liveness, dead hosts' boots and fencing | They count rounds as time, and their promises have little slack for longer rounds. | Let each round be due a fixed time after the last was *due*, so that lateness does not add up. |
| Asking whether this is still the site; the directory's feed; usage | Not yet tried. The first sleeps twice in a row, where once would do. | `runtime.beat.sleep` in place of `asyncio.sleep` |
| Checking connections | Its timer's lateness is how a node learns that it is short of CPU. | Another measure of strain |
| Pushes to the index | They keep step with the collector's round of 0.4 s. | A round of two heartbeats, and a heartbeat's acknowledgement as the push's read |

At 0.12 ms a wake-up, the first three rows would save about 1.2 ms more. Heartbeats and pushes are half of the cost, and can be made rarer only by slowing failover or ageing listings.
