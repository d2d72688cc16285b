# A small limit makes a search of ports fail

**Found by** a model, comparing filtered lists with whole ones on real processes. 0.7.0 has it too.

A project had 200 ports and 200 floating addresses at a site 156 ms away. With no fault, a search for the oldest with `tags=bastion&limit=1` got 503 after 8 s, every time.
The message blamed a healthy site or region. The same search with no limit found it.

**Cause.** The endpoint applies most filters itself. `_filled` in `api/network/sites.py` reads on until it has a row, in steps of the client's `limit`, and each step crosses the WAN.

**Fix.** Only the first step is as small as the client's page. If that finds nothing, the next are whole pages, and the answer is cut to the limit.

**Cost.** Such a search reads up to 1,000 rows from each site in its second step.

**Test.** `tests/networks/test_small_limits.py`.
