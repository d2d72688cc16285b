# What a page costs

**Decision.** The index renders pages, a site's own rows come from the index with a patch, and reads are shared.

**Result.** A page costs 1.3 to 1.6 ms of CPU, about two thirds of what it did. The aim was a third.

## The problem

The fleet serves 2,000 pages a second, and has 24 cores for everything. The aim was a third of what listings
took. **It is missed: a page costs about two thirds of what it did.**

## Measuring it

Two runs of the load, with and without listings, gave 3.7 ms a page. That was wrong: the first run in a new lab
also pays for its handshakes. Sampling with `py-spy` mostly found the event loop's wait. What worked was to send
listings only in every other second of one run (`experiments/listing/on_and_off.py`), with both versions running at
once on the same five cores. 20 sites, 1% loss, 50 s, on a busy machine; CPU ms a page, at sites + at indexes:

| | seed | before | after |
|---|---|---|---|
| The index renders; reads are shared | 8 | 1.68 + 0.49 | 1.16 + 0.62 |
| And the site's own rows come from the index | 9 | 1.49 + 0.41 | 0.74 + 0.51 |
| The same, on new seeds | 4101 | 1.80 + 0.41 | 0.96 + 0.62 |
| | 4102 | 1.75 + 0.41 | 0.71 + 0.70 |

## What was done

Rendering at the index and sharing reads were not measured apart.

- **The index renders, and keeps each project's first page.** It sees 67 pages a second and an endpoint two, so
  only the index finds a row again. The endpoint joins the rows and replaces one byte with its URL. A page
  grew from 6.7 to 9.3 kB on the wire. At 300 simulated sites its p99 went from 143-148 ms to 150-218.
- **The site's own rows come from the index too,** patched from the store's feed after a linearizable read. Before,
  all three replicas kept a mirror of the site, searched it and rendered its rows. Now only the one that feeds the
  index keeps it up, unless the index lags.
- **A read that another request began late enough is shared,** by pages and by pushes.
- **The two hops of the stream are in step** ([listing-age.md](listing-age.md)).

## Not done

| option | why not |
|---|---|
| Render once, at the collector, and stream the JSON | The streams already use half of what a far, lossy link carries, and 30 indexes would hold 1.3 kB more for every row. Not built. |
| Faster compression | Level -1 took 39 µs a page against 48, for 13.9 kB against 9.3. |
| Apply changes lazily, or without a loop in Python | With warm caches, applying every change at 30 nodes takes 0.23 of a core. In the simulator all of the streams' work takes 0.8. |
| Skip the site's own read | A client must list what it just did at another node of that site. |

## What is left

Timers around each step in a lab, in µs a page. The kernel's wake-ups and HTTP's parsing come on top.

| at the endpoint | | at the index | |
|---|---|---|---|
| Asking the index | 93 | Compressing | 134 |
| Expanding and splitting its answer | 96 | Rendering the rows that changed | 132 |
| The read, and the site's latest changes | 74 | Finding the rows | 59 |
| Joining the rows, and writing them | 92 | All else | 108 |
| All else | 238 | | |

No step stands out. Compressing a page takes 48 µs in a loop, so most of this is cold caches. A later profile of 60 simulated sites under changes and pages
agreed: the costliest function of the package was 3% of the work on pages, and nothing was changed for it.

Every index node still takes every change, so the streams' cost for each site grows with the fleet. From 0.8 of a
core at 300 sites, it would be about 9 at 1,000 (extrapolated).
