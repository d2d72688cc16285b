# Overload: what to admit, and how to know

*Its rule for floods, and its limit on calls from other sites, are superseded by [charges](charges.md).*

**Decision.** A request's turn ends when a marker has come back through the leader, and not by the clock. Deletes go
first, and a flood gets few turns.

**Result.** Goodput at twice the capacity is 94 to 100% of the best, with a p99 of 147 to 169 ms in place of 5 s. Beside
a flood, others' p99 is 1.3 to 1.6 times their usual one.

Figures are from one site of three nodes on a quiet 32-core AMD EPYC VM with Python 3.11.2, three
runs each, from `benchmarks/pressure.py`. The timed spans were short, 2 to 6 s at each load.

## The problem

The first design gave a node 64 turns, 8 to a project. A turn lapsed after 50 ms, on the theory that
so slow a request was waiting for another site and cost nothing. But an overloaded site is also
slower than 50 ms. Then every turn lapsed, and the limit was gone just when it was needed. Deletes
were shed as readily as launches, so the site also filled up.

| Offered: 5,000 launches/s, then 4,500 | Turns lapse by the clock | Now |
|---|---|---|
| Launches accepted a second | 2,035 to 2,392, answered seconds late | 1,892 to 2,198 |
| Their p99 | 4.7 to 5.4 s | 147 to 169 ms |
| p99 of a 429 | 3.0 to 3.6 s | 118 to 132 ms |
| 409 from a site full of undeleted VMs, a second | 527 to 606 | 0 |
| Launches whose connection broke, a second | 202 to 780 | 0 |

The marker and the rules for what to refuse were measured only together. Goodput at twice capacity is now 94 to 100% of the best, with no election and no 504.

## Telling a far wait from a local one

- **A longer lapse** only moves the cliff, and slows every burst that waits for quota rights.
- **Each far wait gives up its turn** would put admission into quota, listing, identity and
  forwarding, and a launch parked at the leader is invisible to the node that took it.
- **A marker**, chosen. While requests wait, the node makes a linearizable read. It passes through
  the same event loops and link as the writes before it, so when it is back, their local work is done
  and their turns end. An idle site returns it in a millisecond, and a busy one as fast as it works.
  It costs nothing until something has waited 5 ms.

Only the first design and the marker were built. The marker also lets a burst from one tenant in
at the site's pace, where the clock let in 8 a node every 50 ms. In `benchmarks/races.py` on 12
sites, 500 launches at one site now take 0.35 s (one run).

## What to refuse

A burst of 500 must be served, and a change of leader must be a pause. So a request may wait 3 s
until a queue has stood for a second, and only then 50 ms. A refusal waits those 50 ms on purpose: a
client that ignores `Retry-After` would turn an instant one into a busy loop. Deletes go first.

Two mistakes showed in the measurements:

- Shedding could empty the queue, which passed for the end of the overload. The next second counted
  as a burst, and two runs in three had a p99 of 0.6 to 0.8 s. Shedding now lasts until nothing has
  been refused for a second.
- Any project with a standing queue was held back as a flood. Near capacity that caught ordinary
  large tenants: one run served 1,757/s of 2,000 offered and 2,067/s of 5,000. A flood must now also
  send 40% of the node's requests. So three equal flooders get only the round robin.

## A flood, and a storm of logins

Other tenants send 200 launches/s, beside 6,000 requests/s.

| Beside | Their p99, as a multiple of their p99 alone (5 to 8 ms) |
|---|---|
| A flood, first design | 4.1, 6.1, 6.3 |
| A flood held to 2 turns a node | 2.3, 2.5, and 4.3 on a disturbed machine |
| A flood held to 1 turn, 4 s runs | 1.8, 2.6, 5.9 |
| The same, 6 s runs of the final code | 1.8, 1.9, 2.3 |
| Wrong passwords for 64 accounts | 2.1, 2.7, 2.8 (12 to 14 ms) |

None of their launches was refused. Isolation has a price: the flooder gets about 450 launches/s of
a site that could do 2,000. What delay remains is mostly the cost of reading and refusing requests,
which admission cannot avoid.

On a faster machine, with a faster site, one turn let the flooder have 1,400 launches/s and 93% of the leader's core. The others'
p99 was then 2.5 and 3.1 times their 2.7 ms. So a flood no longer gets a turn when its last one ends, but only with each marker,
every 5 ms. It now gets about 290 launches/s, and the others' p99 was 1.3, 1.6 and 1.3 times.

## Refusals made the collector stall

A 429 raised through a future is a cycle: exception, traceback, frame, future. Under overload a
middle-generation collection freed 35,000 to 47,000 objects and took 97 to 115 ms of CPU (on a busy
machine). Expected errors now drop their tracebacks, and a closed connection drops its parser.

## Limits

Admission is at the node that takes the HTTP request. Calls forwarded from other sites meet only the
store's limit of 8,192 writes in flight, so a flood that enters at many sites is not shared fairly
at its home.
