# A full endpoint named healthy sites as unavailable

`benchmarks/hot_site.py` had [72 to 182 partial pages](../design/commons.md#what-is-left) in runs that saturated a site, with no fault. Their ages were true, but no site should have been named.

**Tracing.** A copy of the source logged each partial page, each pull, and each load of a process's mirror of its own site. Two runs with few reads gave no partial page. A run with the whole mix, from idle to
1,200 launches a second on eight cores, gave 17. All came from one node within 0.12 s, 4.5 s after that node had begun a load, and all named the five other sites.

**Causes.** A mirror is loaded 200 rows at a turn of the event loop, which takes seconds in a full process. A new worker always loads one, and so does a process that has made no page for a few seconds.

- A page has the index's answer before it reads its own site's rows. It checked whether that answer had grown old before the load, and during the wait that follows, but not across the load itself.
- A load ended by applying the changes that were made meanwhile, and the store keeps those for only 2 to 4 s. A longer load failed, which was taken for the loss of the site's majority. The log had one such failure.

**Fix.** A page whose answer has passed the bound during a load is made again. A load collects the store's changes at every turn, and is repeated if a snapshot interrupts it, so it cannot fail.
One more run of the same load had no partial page. The first runs, at 2,000 a second on more cores, were not repeated.

**Wrong guess.** I expected the index's copy of the busy site to be late, as some polls read that. In the samples that I read, it was at most 1.5 s old.

**Test.** `tests/listing/test_full_endpoints.py` gets 503 with neither change, and names two sites with only the second.
