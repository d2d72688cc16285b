# Watching 300 sites that are idle most of the time

**Decision.** The fleet's overview is pulled on demand, through the regions. A scrape logs in as a user of one project.

**Result.** A site that nobody watches pays nothing for it. At 300 simulated sites a look takes about 0.23 s, and opens
14 connections in place of 294.

The console must show every site's health and fullness, and an idle site has a budget of 1% of a
core. The listing index already knows each site's age and number of servers, but nothing of replicas
or hosts.

## Pulled through regions

Adding health to the listing feed would make the overview one call. But a site would have to ask its
replicas and add up its hosts all day for a page that is open for minutes, and the report would stop
exactly when it is wanted, since a site with no majority publishes nothing. We did not build that.
The two ways of asking on demand, in the simulator at 300 sites (`experiments/overview`, one seed):

| | four looks, 2 s apart | new connections at the endpoint |
|---|---|---|
| all well, a call to every site | 0.59, 0.21, 0.22, 0.21 s | 294 |
| all well, through regions | 0.58, 0.23, 0.23, 0.24 s | 14 |
| 15 sites cut, a call to every site | 3.12, 3.12, 0.59, 0.60 s | 280 |
| 15 sites cut, through regions | 1.26, 0.23, 0.24, 0.24 s | 14 |

Going through regions is no faster on a sound fleet. It is kept for the connections: a page that
refreshes makes every pair busy, so the endpoint ends up connected to the whole fleet. The gain under
a cut comes from remembering who is silent and not waiting for them again (`monitoring/polls.py`),
which the other way could have had too.

The price is that a site which was cut while nobody looked has no last known fullness. Its age and
its servers still come from the index.

## Two things that the first doctor got wrong

**It saw a cut site as nearly well.** In the lab, as with any out-of-band management network, the
operator still reaches a cut site. The doctor reported two lagging feeds and no stranded rights,
which it looked for only at sites that did not answer it. Now a site whose feeds are silent in both
directions counts as cut off.

**It would believe whichever member of a region answered.** That member may stand at the cut site,
from where the region has no leader and every site's listing is stale. A report with no leader is now
checked against the members that it could not hear, and such a member's index is not asked.

## The scrape credential

A shared secret in each node's file would need its own rotation across 975 nodes. A new role would
touch every place that orders the three roles. A user with a role in the project `skerry-metrics`
needs no new record: it is copied to every site, works through a cut, and is revoked like any user.
The endpoint turns the password into a token once, and the node that is scraped checks that token
itself, so passing a scrape on gives the endpoint no rights of its own.

## What recording costs

These figures are from before commit `3558bf8`.

Measured on a 32-core AMD EPYC machine that other work kept overloaded (load average 67 to 112), so
the latencies are far above a quiet machine's and only the pairs compare. Two six-site labs ran
`skerry bench --seconds 30` side by side with one seed, six times. In one of them the gateway's call
to the recorder, its request ids and the `Witness` were cut out of the source. No answer was wrong.

| | Without | With |
|---|---|---|
| Cores, mean (range) | 1.10 (1.05-1.15) | 1.11 (1.06-1.16) |
| Launch p50, median (range) | 8.4 ms (5.3-10.0) | 8.3 ms (5.3-10.2) |
| Launch p99, median (range) | 35 ms (18-54) | 38 ms (23-77) |

Timed inside the nodes, recording costs 8 µs of CPU for a read and 40 µs for a change.
