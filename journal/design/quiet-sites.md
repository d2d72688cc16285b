# Why a quiet site costs more than in 0.6.0

**Decision.** A write still waits for every replica, although that is the largest part of the rise. Six small pieces of work
were removed, and no promise changed.

**Result.** A site's nodes use 3 to 6% less CPU than before, and still 10 to 12% more than 0.6.0's in labs of three sites.
On 30 sites and a machine with nothing else to do, they use 28% more. **The targets of a quarter fewer cores, medians of
2.5 and 5 ms, and an idle site at 5 ms of CPU a second are all missed.**

## The problem

On 30 sites at the stated load, site nodes used 5.35 cores where `d69bfba` used 4.0. A launch's median was 5.4 ms against 4.4.

## Method

Labs of two to four sites ran at the same time, on the same three or four cores of a very busy machine. They had 1% loss,
Python 3.11, and `skerry bench --fullness 0.2` with one new seed and one `--start-at` for each run. Figures are milliseconds of
CPU a second for a site's three nodes, from `/proc/PID/task/*/schedstat`. Only figures of one run compare. Two labs of
the same code differed by 3% in one run and 1% in another, so **no single step below is proved by its CPU figure**. Latencies
on that machine meant nothing.

## Where the rise went

This is one run of four sites at the usual fullness, before any change. The last two rows are from a second, traced run.

| For a site and a second | 0.6.0 | Before |
|---|---|---|
| CPU, ms | 109 | 132, and 134 on Python 3.13 |
| Wake-ups of the event loops; of other threads | 303; 157 | 332; 237 |
| Calls of `read`; of `write` | 660; 486 | 747; 584 |
| Raft's messages; synced writes | 157; 38 | 188; 50 |
| Calls of Python functions | 22,700 | 27,900 |

**The third disk is most of it.** These runs came after the changes.

| CPU, ms | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| 0.6.0 | 178 | 158 | 135 | 134 |
| With `await_every_replica = false` | 181 | 169 | 140 | 135 |
| By default | 199 | 172 | 159 | 147 |

That wait lets a site [resume by itself](witnesses.md) after a power cut that kills a machine, so it stays. A trace of writes
alone showed the rest to be tenants' audit entries and receipts, the ends of deletes, the records that hosts keep, and the
review of witnesses at each of the leader's ticks. None of them was over 3% of the traced time. In a trace of 20 sites at
0.4 of the load, a token's first check at a node took 3%, and spreading the map of idle rights 1%.

## What was changed

| Change | Work removed, for a site and a second | CPU by itself, two runs |
|---|---|---|
| A node gives a deleted server's 404 at once, where it used to find that out again on a task | 12 tasks and admissions | 2.4 and 3.6% less |
| A group's own messages are recognised by their first bytes, and Raft's go straight to the link | About 1,200 Python calls | 2.5 and 0.8% less |
| A process below a tenth of its core samples its work every 25 ms of CPU, in place of 5 | 47 calls of `write` | None shown |
| A page that names a cut site looks up one row's age for each site, in place of every row's | Most of 570 look-ups | None shown |
| A token's check plans no query while there are no endings | 15 queries, at 20 sites | Not timed alone |
| A lone witness is chosen afresh once a minute, as three are | 4 to 12 choices | Not timed alone |

The last four together saved 2.4 and 4.3%. The bench flatters the first, as it often asks after servers that it has deleted.
Rarer samples have a price: the first 50 ms of a flood's CPU at a quiet node may be charged to nobody.

| All six | 0.6.0 | Before | After |
|---|---|---|---|
| Three sites under load | 165, 158, 162 | 186, 189, 190 | 181, 177, 179 |
| Their WAN traffic, kB/s for a site | 37, 36, 32 | 41, 40, 43 | 42, 42, 41 |
| Four idle sites | 12.8, 9.9, 11.1 | 15.5, 11.6, 13.5 | 14.1, 11.3, 12.9 |

An idle site wakes 40 times a second, where 0.6.0's woke 34 times. On the WAN it is mostly the requests that have grown,
and they carry the [longer tokens](signed-logins.md).

On 30 sites and a machine of its own, `e80a67eb`'s site nodes used 5.52, 5.54 and 5.33 cores, against 0.6.0's 4.27, 4.34 and 4.12.
A lone launch's median was 5.5 ms against 4.5, and one in a burst 17 against 13. **So no gain is shown at that size.**

## What failed

| Guess | Result, two runs | |
|---|---|---|
| `__slots__` on the fourteen classes that each message touches | 0.7% more, and 0.6% less | `experiments/slots.patch` |
| The end of a sync calls the replica, with no future between | 0.8% more, twice | `experiments/sync-without-future.patch`, which ignores failed writes |
| Never reading a link again to see whether more is there | 66 fewer reads a second, and no less CPU | A busy node needs those reads |
| A report of `ACTIVE` waits 100 ms to share a commit, in place of 10 | 1.6% less, and 2.6% more | A server is seen `ACTIVE` after 65 to 89 ms, in place of 28 to 30 |
| Huge pages as a busy node takes them; with a [preloaded library](cold-paths.md) | Nothing; 5% less (one run) | The second unshares a lab's memory |

Adding up the steps suggested 8%, and the direct comparison gave less. Two traces of larger fleets, at 12 and 30 sites,
overloaded their cores and showed nothing.

## What is not explained

About half of the gap at 30 sites came in the first ten seconds after the bench's fill. No workers ran then. On 12 crowded
sites, a trace of those seconds showed four times 0.6.0's handshakes, though both fleets ended with about as many links. A crowded
node puts off its background dials, so they may have moved into the timing. At 30 sites there proved to be
[no extra handshakes](launch-path.md#the-first-seconds-after-the-fill), and a longer warm-up leaves most of the gap.
