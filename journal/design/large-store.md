# A large store that does not stall

A store's values are now in 256 small native hash tables, and a long scan prefetches. With 1.5 million rows, the longest
write fell from 63-98 ms to 6 ms, and cutting a snapshot from 2.6-3.3 s of CPU to 0.5-0.8 s.

## The problem

Idempotency keys last over ten minutes, so 4,000 launches a second leave about 1.5 million rows. One Python dictionary
held them, and stopped the replica whenever it grew. A backup copied it in one step. A snapshot walked it in Python. Trims
measured 0.2 s of changes at once, also in Python, and 15 s of requests' outcomes were freed at once.

## The options

These are three runs each of `python -m benchmarks.large_store`. The old code ran at the same time on the same core.

| Design | Longest write, ms | Snapshot, s | The leader's CPU in `benchmarks.lives` |
|---|---|---|---|
| One dictionary (six runs) | 63-98 | 2.6-3.3 | |
| 256 dictionaries, with chunks cut in C | 5-7 | 2.5-2.6 | 3-5% more |
| **256 flat tables, with prefetching** | 6 | 0.5-0.8 | 4-5% less than the row above |

So a small store costs about what it did. In this benchmark a write takes 0.6 µs longer, of 7.

**I guessed that the snapshot's time was Python's.** Moving its loop to C gained only 18%. Each row misses the cache for
its key, its slot and its value, one after another. A dictionary hides where a slot is, so prefetching needed a table of
our own. That also removed the two pointers that the 256 dictionaries had added to every read.

**A forked process** could write the snapshot, after a pause of about 14 ms. It was not built. A node has threads, the
simulator could not run it, and counting references would copy most pages.

Three smaller changes were not measured apart. A backup reads a frozen view, as a snapshot does. A trim comes every 256
entries, and finds its sizes already summed. Each new outcome frees two old ones.

## What is left

- The remaining 6 ms is probably the dictionary of outcomes growing.
- The first write to a new log holds every entry since its snapshot began. That was not measured at this size.
- A follower that installs a snapshot still builds its tables in one step.
