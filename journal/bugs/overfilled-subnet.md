# Clients that keep overfilling a subnet get some 503s

**Open.** Nothing is lost or given twice, and the 503 truly says that nothing was done. `tests/networks/test_overfilled_subnets.py` is expected to fail.

## What happens

Clients at six simulated sites of two regions asked for 500 ports on a /28, half of them with a named address. Each row is one run.

| Clients | A port is deleted | 503s | Of those, the subnet was full at some moment |
|---|---|---|---|
| 24 | As soon as it is made | 1 | Not counted |
| 6 | After a third of the 409s | 14 | 8 |
| 24 | After a third of the 409s | 58 | 58 |

In the last two rows, no request that named an address got 503. The others get 409 only once every holder has twice shown the same ports. But an address was freed every 0.4 to 0.8 s, and then spent
most of that time on its way between sites. So the subnet was full for only about a third of the run, in spells that were mostly too short for two readings.

## What could mend it

[A fixed pause between tries](../design/networks-at-many-sites.md#many-named-addresses-at-once) ended the starving of old requests, but not this. These were weighed on paper.

| Option | Why it was not built |
|---|---|
| Answer 409 when time runs out | That is a wrong answer whenever an address was free throughout. |
| Serve the oldest request first | While more wait than addresses are freed, the end of that queue still runs out of time. |
| Holders delay deletes during a long search | That would give a true 409. But a tenant's deletes, which make room, would wait for another site. |
