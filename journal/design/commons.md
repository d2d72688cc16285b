# Memory that a node shares with its workers

**Decision.** A busy node and its workers share memory that has no locks. It holds the node's latest entries and read
confirmations, rendered rows, indexes' answers, and mailboxes between workers. Each worker keeps its own copy of the
state, as LMDB would have saved little.

**Result.** At 1,200 launches a second, the launch p99 fell from over 600 ms to 49-103. That includes the first prepared
transactions. The targets are missed. The leader is full at about 1,700 a second, against 3,000, and a server's *life*, from its launch to its delete, costs the site
7.4 to 7.8 ms, against 3.0.

## The problem

`experiments/leader_profile/show.py` now covers all of a site's processes. At 1,200 launches a second on a quiet machine,
a life cost the workers 5,149 µs, the leader 810 and the followers 819. Much of that grew with the number of workers.

- Each worker shelved and rendered every row, and made a grave of every deletion whenever any project polled. That took 1,204 µs.
- Each asked its node twice every 2 ms, and every request waited for one of those round trips.
- Each applied every entry, which took 413 µs.

## One copy of the state, in LMDB

I expected this to be the main step. `experiments/shared_copy/compare.py` plays a busy site's log into both designs. These
are three runs, in a warm loop.

| | A copy for each worker | LMDB |
|---|---|---|
| µs for a life, once for each machine | | 13, 13, 13 |
| µs for a life, at each worker | 10, 12, 14 | 6, 7, 7 |
| µs for a read | 0.02 | 0.26-0.28 |

A worker must still decode each entry, because its listings and watchers need the changes. With six workers, LMDB saves 17 µs
of a life's 72, and 70 reads take that back. It also needs a writer. The node has no time to spare, and a frozen
writer process would hold up every worker. So it was not built. It would still save memory at a large site, and the wait for a first copy.

## What was built, and what each step gains

The machine was crowded for all of these but those marked quiet, so compare only the figures within a row.
The *board* is where a node posts its entries and confirmations. A *referred* list is passed to the one worker that serves its project.

| Step | Measure | Without | With |
|---|---|---|---|
| The board | A node's µs a life for lending and pipes, with six workers at 300 a second, in one lab | 348, 242 | 115, 115, 138, 136 |
| | Its workers' µs for talking to it | 489, 577 | 283, 213, 226, 313 |
| Graves by project, and shared graves | Workers' µs in the mirror at 1,200 a second, one run each, quiet | 710 | 375 |
| Shared renderings | The same runs: status reads; pages' rendering | 822; 494 | 703; 454 |
| Referred lists | Workers' µs a life, of 2,000 offered, quiet | 8,403, 6,552, 7,412 | 6,186, 6,604, 6,446 |
| | Launches served a second | 1,307, 1,686, 1,597 | 1,787, 1,698, 1,698 |
| Huge pages | The leader's µs in `benchmarks.lives`, both at once on one core | 433, 403, 454, 448 | 386, 356, 392, 392 |
| Python 3.13 for 3.11 | The same | 513, 668 | 482, 640 |
| A copy that is built as it comes | A new worker's longest step with a million rows, ms | 764, 931, 874 | 3, 3, 4 |
| A load with no task for each call | Its ms of CPU for a life, in single runs | 1.6, 2.0 | 1.0-1.4, and 1.5 when quiet |

The runs for graves and renderings differ in huge pages and the board too, so they overstate those two steps. Where both
versions served the same rate, referred lists saved no CPU. In one lab that was switched every 6 s, they gained about 4%, which its noise could explain.

Four changes were not measured alone: shared answers of indexes, the publisher's shelving in steps, starting every worker at a
surge, and batches that lengthen as a node fills. The last was meant for the leader's messages at a fixed pace. Its TLS, calls, Raft, event
loop, lending and pipes took 38% of its core at 1,200 a second before, and 25% at 1,700 afterwards, with other changes in between.
`show.py --without` can leave out the board, the shared caches or huge pages.

## Other options

| Option | Why not |
|---|---|
| Wake the workers when a round is confirmed | It costs the node a system call for each worker. A busy worker looks every millisecond instead. |
| Only a board, and no questions | A quiet node would confirm 250 rounds a second. The first copy and every failure need the questions anyway. |
| Notes of forwarded writes on the board | A worker that is overtaken would lose them. They stay on its pipe, and the board counts them. |
| Fork a worker from its node | It would start at once, but hold the node's keys. |
| [Couriers](couriers.md) for agents | Not tried again. A full leader now answers its agents less often, so a server there takes longer to become active. |

## What failed

- Shared renderings gained far less than I expected. A server has about three versions in a second's life, and each machine
  still renders most of them.
- A page still costs about 2 ms, against a goal of 110 µs. Its profile is flat: the merge, the ages and the checks are spread over
  dozens of functions. A copy costs a third as much in a warm loop as in a worker, so cold caches are the likely cause.
- A referred answer that had waited 20 ms was at first made again. That would double the work in an overload, so its age is raised instead.
- Six workers that shared 300 pages a second each took themselves for quiet at times, and kept nothing. A worker now counts as busy from ten.

## What is left

- At 1,700 a second, a life costs the leader 570 µs. Its workers' writes and calls take 42 of them, and lending and pipes 22.
- Offered 2,000 a second, five runs of six had 72 to 182 pages that named a site as unavailable. One run at 1,200 had ten. The cause has [since been mended](../bugs/full-endpoint-named-healthy-sites.md). In the
  simulator, the index's rows of a site at 2,000 a second stay under 0.6 s old, with or without the publisher's steps.
- A start from idle to 1,500 a second was not run on a machine with enough cores. `hot_site.py --warmup 0` times it. On four crowded
  cores, such starts at 330 and 600 a second gave 429s and no election, and the nodes never got enough of a core to see a surge.
- No run lasted ten minutes.
