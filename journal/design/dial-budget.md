# One budget for dials

**Decision.** A node's handshakes with other groups share a budget of 16 permits, which gains four a second. A prompt link earns two, and a dial by a late process costs seven.
A late process replaces no silent link, and lets a slow handshake finish.

**Result.** In a lab that storms from its start, dials fell from 250 a second to 50. **That alone did not end the storm,** which the directory's fallbacks kept up. A budget for those did not end it alone either.
With both, the lab settled, and recovered from a stall of its regions within 10 s.

## The problem

Dials came from four places with no common limit: calls, their repeats, the kept links and bulk transfers. Each silent link was replaced at once, and an attempt that took 3 s was thrown away for another.
So late answers made handshakes, and handshakes made answers later. With OpenSSL 3.6, whose handshakes are 4.6 times cheaper, it was worse, since slow handshakes had been the only brake.

## Real processes

These are single runs of 28 sites in 14 regions, on two cores of a crowded machine, with Python 3.11 on OpenSSL 3.6.5. So many regions for so few sites bring on a large fleet's storm.
The last two rows are 0.8.0 with a draft of one budget for the directory's fallbacks. The others have none. `lab up` gives up after 118 s of waiting.

| Variant | Handshakes in the first 150 s | Dials a second in the next 10 | Cores then, of 2 |
|---|---|---|---|
| No budget | 56,725 | 430 | 1.96 |
| Four permits a second, late or not; no silent WAN link replaced while late | 39,244 | not taken | not taken |
| The same, with seven permits while late, no link at all replaced, and no handshake abandoned | 12,063 | 77 | 1.99 |
| The directory's budget alone | 26,815 | 125 | 1.97 |
| Both budgets | 6,295 | 0 | 1.20 |

The rates of 250 and 50 are from the next minute, on one core. `lab up` gave up in every run, though with both budgets every group had a leader after 37 s, and the lab was calm when it did.
The regions were then stopped for 10 s. With both budgets, the lab used 1.8 cores in the next 5 s, 1.3 in the 5 after those, and then 1.1. With the directory's alone, it still filled both cores a minute later, and dialled 100 to 180 times a second.

## The simulator

In `tests/net/test_dial_budget.py`, ten nodes share a core, and each wants links to 200 others at once. A handshake costs 8 ms. The table has the longest wait of their calls over links that they had already.

| Variant | Seconds |
|---|---|
| No budget | 16.5 |
| 24 permits | 2.3 |
| 16 permits | 1.7 |

A node that is on time still opens 200 links of 250 ms within 3 s. After a cut of a minute it has its 100 links again within 3 s.

## Wrong guesses

- We chose four dials a second as plainly low. The storm was only two a second for each node, since a starved process can make no more. So the rate had to fall with lateness.
- We first left a site's own links out. Its log then showed those being replaced too. They take no permit, but wait like the rest while their process is late.
- The first test timed each call from its sending, and passed with no budget. The stall of 16 s fell between two calls.

## What it costs, and what is left

A process that stays late does without a link that has really died, until that closes 30 s later. A peer that has restarted dials by itself, or resets the link.
A node has no budget for the handshakes that it accepts, beyond taking [a few in each turn](collapse.md). When regions stop for 10 s, nodes that are on time still dial them, 1,759 times in the run above.
