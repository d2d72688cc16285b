# Clients that keep overfilling a subnet get some 503s

**Open, but about a hundredth as frequent.** Nothing is lost or given twice, and the 503 truly says that nothing was done. The slow test of `tests/networks/test_overfilled_subnets.py` is expected to fail.

## What happened

Clients at six simulated sites of two regions asked for 500 ports on a /28, half of them with a named address. Each row is one run.

| Clients | A port is deleted | 503s | Of those, the subnet was full at some moment |
|---|---|---|---|
| 24 | As soon as it is made | 1 | Not counted |
| 6 | After a third of the 409s | 14 | 8 |
| 24 | After a third of the 409s | 58 | 58 |

In the last two rows, no request that named an address got 503. The others get 409 only once every holder has twice shown the same ports. But an address was freed every 0.4 to 0.8 s, and then spent
most of that time on its way between sites. So the subnet was full for only about a third of the run, in spells that were mostly too short for two readings.

## What helped

We had thought only of reading a full subnet better. The cause was that a site gave a freed address away while its own requests waited for one. Each row adds to those above it, and counts the 503s
among 500 answers to 24 clients, for each seed.

| Change | 503s |
|---|---|
| None | 42, 60 |
| A site that is searching keeps what is freed there | 17, 8 |
| The second reading follows the first at once, and the region is asked afterwards | 0, 4 |
| A site keeps nothing that is too little for its requests, or that they can spare | 4, 9, 2, 4 |
| A freed address goes at once to a request that waits at that site | 8, 0, 1, 0 |
| That is the request with the least time left, and readings go on while every holder is full | None in six seeds |
| A request for any address always gives way to one that names it | 1, 1, 4, and none in nine other seeds |

The last row was meant for named addresses in a subnet whose ports are deleted as soon as they are made. Those got 2 in six seeds before it and 3 in twelve after, so it is kept only as the simpler rule.
With six clients there was no 503 in twelve seeds, where two had given 9 and 12.

## What could mend the rest

We did not trace the remaining ones. A site that holds no address still depends on a spell in which no port is deleted.
[A fixed pause between tries](../design/networks-at-many-sites.md#many-named-addresses-at-once) ended the starving of old requests, but not this. These were weighed on paper.

| Option | Why it was not built |
|---|---|
| Answer 409 when time runs out | That is a wrong answer whenever an address was free throughout. |
| Serve the oldest request first | While more wait than addresses are freed, the end of that queue still runs out of time. |
| A holder promises its next freed address to a far request that is overdue | The address is then on its way again, which spoils everybody else's readings. |
| Holders delay deletes during a long search | That would give a true 409. But a tenant's deletes, which make room, would wait for another site. |

## A search with nobody left to serve crashed its node

The outside check saw site leaders stop with a `KeyError` in two of six runs, once with no fault. A freed address had answered the only waiter
before its search began, so the search ran no round, and then looked for its last one. It now allows for having none.
The simulated races had never met that order, so the test in `tests/networks/test_overfilled_subnets.py` starts the search late.
