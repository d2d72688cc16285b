# A busy endpoint reuses the index's answers

**Decision.** Above 50 pages a second, an endpoint reuses an index's answer until it is 1.2 s old, and takes its own
site's rows from its mirror.

**Result.** One node served 1,968 to 1,999 fleet pages a second of 2,000 offered, against 264 to 322. The median age
went from about 0.37 s to 0.75.

## The problem

One site has to serve 2,000 pages a second. Each page of the fleet was one request across the WAN, and at 1% loss
a node with no index beside it served about 300 while nearly idle. Each page of its own site decoded and rendered 100 rows anew.

## What was measured

`experiments/listing/hot_pages.py` offers pages of 100 to one node of a lab with six sites and 1% loss. Its 100 tenants follow Zipf's law,
and the site launches and deletes meanwhile. Each run lasts 5 s, from cold. The machine has 32 cores and was shared, with a load of 20 to 49. Three runs each, in turn:

| 2,000 pages/s offered | Fleet pages served | Their p99, ms | Age p99, ms | Site pages served | Their CPU, ms |
|---|---|---|---|---|---|
| Before | 274, 264, 322 | over 14,000 | 1,327-1,486 | 1,223, 918, 1,456 | 0.68, 0.64, 0.60 |
| The new transport and API workers, with no reuse | 400, 404, 450 | over 13,000 | 1,402-1,550 | 1,994, 1,975, 1,997 | -, 0.88, 0.94 |
| Reuse, in one process | 1,968, 1,999, 1,983 | 380, 231, 420 | 1,192-1,199 | 1,994, 1,994, 1,999 | 0.32, 0.31, 0.32 |
| Reuse, with API workers | 1,997, 1,995, 1,995 | 231, 364, 357 | 1,193-1,199 | 1,998 in each | -, 0.45, 0.43 |

The transport and the workers were not measured apart, nor were the rules of reuse below. A dash is a run that did not count the workers' CPU. A fleet page cost one process 0.38 to 0.41 ms, and its median wait was 2 to 8 ms.
The first run in one process had 144 failures. The p99 includes the step from 30 pages a second to 2,000, when every tenant misses at once.

## What was chosen

- **An answer lasts until its age is 1.2 s, not for a fixed time.** A fixed time adds to whatever age the answer came with, and the p99 of age
  is already 1.3 s at the fleet's peak, against a target of 1.5. The price is the median, which went from about 0.37 s to 0.75.
- **It lasts at least 0.1 s.** Otherwise one site that lags by 2 s would switch reuse off for everybody.
- **It leaves out the site's own rows.** A quiet endpoint patches the index's rows of its site with the latest changes. A site that commits thousands
  of changes a second is too far ahead for that, so a busy one searches its own mirror and keeps those rows rendered.
- **It must know the revision of every site for which the endpoint has a forwarded write.** Otherwise a late reply could hide a newer row.
- **The key has the token.** An index refuses the token that a cut site gave its admin, and that token must not read another's answer.
  So two clients of one project share nothing unless they share a token.
- **Only above 50 pages a second.** Few pages repeat at a quiet site, and it should not pay in memory or in age.

## What was guessed wrong

Reuse in time looked like enough. But each worker has its own answers, so a small tenant's page seldom finds one. With 20 tokens for each of 15 or 30 tenants,
and 1,200 pages a second offered, the WAN was the limit again. An endpoint now sends a digest of the rows that it holds, and the index sends only ages if they still stand.

| Served of 1,200 a second, in four pairs | | | | |
|---|---|---|---|---|
| Without the digest | 616 | 602 | 408 | 609 |
| With it | 694 | 662 | 647 | 1,127 |

The machine's load was 23 to 147 in these runs, so they show the direction and no more. In all of them a page waited for another's request
only if that was under 0.3 s old, so a slow WAN was sent more requests, and their answers were thrown away. It now waits for up to the request's timeout.

The first baseline served 1,876 fleet pages a second. Its site held a node of the region, so it seems not to have crossed the WAN.

## Not built

Answers could be shared between a node's workers, at the cost of a copy through a socket for each page. An index could push changes to the endpoint,
which would need a stream and its failover for every busy process.
