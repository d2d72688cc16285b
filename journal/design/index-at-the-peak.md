# Where an index node's core goes at the peak

**Decision.** An index node takes in changes before it makes pages, and its lateness adds little work for itself or its peers.

**Result.** With a stall and a restart at 300 simulated sites, failed listings fell from 19% and 43% to 0.1% and 1.6%, in two seeds.
Failed polls fell from 47% and 71% to 2.4% and 4.5%, which still misses the target of 0.1%. [Later changes](#making-the-work-cheaper) took 21 to 39% off its CPU, which misses the aim of a half.

## The problem

At 300 sites and the stated peak, on virtual machines, the index nodes filled their one core each.
They then refused nearly every listing, until about a minute after the load had ended.
`verification.scale` had put such a node at 86 ms a second. It holds a twentieth of the rows, its
generated reader asks for no rendering and no polls, and only a few of its sites ask for kept rows.

## What was measured

There is no single hot spot. These are shares of the samples of busy index nodes, by py-spy.

| Work | 300 sites, 70 s in | 300 sites, 10 min in | 300 sites, deep collapse | 1,000 sites, after the load |
|---|---|---|---|---|
| Serving pages | 29% | 24% | 9% | 1% |
| Taking in pushes and pulls | 17% | 17% | 24% | 7% |
| Merging recalled notices | 13% | 1% | under 1% | under 1% |
| Serving recalls | 3% | 14% | under 1% | 39% |
| `Lateness.state` | 3% | 7% | 5% | under 1% |
| `Lateness._leads` | under 1% | 1% | 15% | under 1% |

Being late makes more work, which is the likely reason why the overload outlasts the load. A late
node gives notice of many sites, misses its peers' notices, and is marked. It then recalls the whole
history of every site's notices from a dozen peers, up to five times. It also gathers offers from
every peer, which it scans each round.

The first guesses were wrong. Kept rows and polls are dear, but do not fill a core. Outside a fleet,
with the stated workload's 400,000 rows and a thirtieth of its calls, three seeds gave these:

| Work | CPU ms a second |
|---|---|
| Checking ten sites' kept rows, every project in every round | 49 to 58 |
| Finding and rendering first pages | 31 to 39 |
| Searching for polls, through all their pages | 33 to 42 |
| Rendering polls | 16 to 21 |

## A first change

A merge sorted both histories and noted every mark again, for each peer. It now begins at the first
mark that lowers a floor. Merging twelve peers' histories of 100 sites took this long, in two runs:

| Marks for each site | Before | After |
|---|---|---|
| 60 | 121 and 122 ms | 17 and 17 ms |
| 600 | 1,225 and 1,212 ms | 122 and 129 ms |
| 600, of which each node lacks a tenth | 1,174 and 1,163 ms | 246 and 182 ms |

That did not prevent the collapse.

## The collapse on one machine

`python -m benchmarks.index_peak --slowdown 2.5 --faults --periods 3` runs six index nodes in the simulator, each with all the rows and
changes and with one node's share of the reads. Their work takes 2.5 times its real time, which gives about the 80% of a core that the
virtual machines showed. In 60 s, one node stalls for 4 s, and another restarts and rebuilds its index.

Each node there has five peers instead of 29, and collects five times as many sites. So takeovers count for more than in a fleet, and recalls for
far less. **The index collapsed all the same, so the guess that recalls drove it was at best a part of the truth.** These were the steps:

1. A node that was away sent its readers to its neighbour, which had no room for them.
2. A page ends in one turn of the event loop, so it never waits in the node's admission. Pages queued in the loop instead, ahead of pushes.
3. Sites then lagged, so other nodes took them over, pulled their rows and gave notice of them. Notices named 185 of the 300 sites.
4. Every poll listed those sites whole, and read every row of its project to find them. A refused poll came back for a longer time.

Polls got 429 with no fault because their searches were long work. That runs for 1 ms and then waits for several turns of the loop, and one
project's searches run one after another. So searches passed their 4 s, or a project had 16 under way. Some were also refused by the pacing of a dear project.

## What each change gained

Each row adds to the one above, and is one run at 300 sites with seed 1. They ran side by side under a sampling profiler, on a shared machine.

| | Listings failed | Polls failed | Pages that named a sound site | Core in the last 10 s |
|---|---|---|---|---|
| Before | 19% | 47% | 1,407 | 97% |
| Intake first, later notices and short recalls | 1.1% | 15% | 0 | 93% |
| A site that is back makes polls read only its own rows | 1.6% | 16% | 0 | 94% |
| Polls' searches take turns with pages | 5.4% | 9.1% | 0 | 94% |
| An overloaded node leaves rendering to the endpoints | 0.1% | 2.4% | 0 | 79% |

The third row shows no gain, as the second had ended the false notices. It is kept for real cuts: in its test a poll reads 100 rows instead of 2,000.
The fourth only moves refusals from polls to pages while the core is full. A node now also counts as overloaded for 5 s after it has paced a project, which was not measured alone.

These are the old and the final code on new seeds, with one run each.

| | Listings failed | Polls failed | Core before the faults; in the last 10 s | A whole poll's p99 in the last 10 s |
|---|---|---|---|---|
| 300 sites, seed 53, before | 43% | 71% | 87%; 99% | 21 s, with refused polls counted |
| After | 1.6% | 4.5% | 51%; 83% | **32 s** |
| One part of 1,000 sites, seed 52, before | 0 | 7.4% | 70%; 94% | 44 s |
| After | 0 | 0 | 57%; 48% | 2.9 s |

So the benchmark does not reproduce the refused listings of 1,000 real sites. At 300 sites the longest polls were still growing when the run ended,
probably because a poll that takes longer makes its client's next one cover more time.

The parts of the first step were not timed apart. `tests/listing/test_falling_behind.py` has a test for each of the first three that fails without them.

| Part | Rule |
|---|---|
| Intake first | One read begins in each turn of the loop. One that waits too long is refused in the node's name, so its endpoint asks another. |
| Later notices | A site is named at 2.8 s instead of 2, by when a takeover has usually ended. An empty notice still goes out at 2 s, so a silent node is marked no later. |
| Short recalls | A node asks a dozen peers only how much they know. It takes the notices from one, and only those given since it last had them all. A site's history has about 128 marks at most, instead of 1,024. |
| Its own lateness | A late node waits longer before it gives notice of a site, takes one over or compares its copies. |
| Waiting cheaply | A request for kept rows looks once a round while a site lags, instead of every 30 ms. A page looks only at the offers for old copies. |

A recall counts back in seconds of the peer's monotonic clock. A stamp would have been simpler, but would miss a notice that was given while the clocks were set back.
`verification/polls` holds with the short recall in two sizes, of 2.1 and 3.5 million states, both with two index nodes. It breaks without each of the three new rules.

## What went wrong

The benchmark's first runs made every page twice, as its stand-in for the store never said that it had reached a quorum. No figure above is from those runs.

## Making the work cheaper

These figures are from the benchmark's load on four index nodes, with no faults and no overload. They are a node's thread time, in ms a second, over 10 s after a warm-up of 6 s.
Stack samples divide it. The machine was crowded, and its speed changed from minute to minute, so only runs that went side by side can be compared as wholes.

| Side by side | Before | After | Less by |
|---|---|---|---|
| 300 sites, seed 61 | 214 | 157 | 27% |
| 300 sites, seed 62 | 458 | 279 | 39% |
| One part of 1,000 sites, seed 61 | 188 | 149 | 21% |
| One part of 1,000 sites, seed 62 | 257 | 191 | 26% |

Before, a node at 300 sites spent 271: 84 on intake, 78 on rendering and packing, 40 on polls' searches and 18 on kept rows. At 1,000 sites it spent 238, of which intake took 81 and kept rows 63.
Each change below was run once, with seed 1, and its figures are those of the code that it touched.

| Change | Its own gain |
|---|---|
| A node renders 200 rows a second, and one more for each eight kept rows that it sends. It sends other pages as stored, unless their endpoint is busy. This replaces the rule for an overloaded node. | 78 to 28, at 300 sites |
| A block remembers the stamps that polls have read, also when it splits or joins. A poll with no filter takes a block's rows in one step. | 40 to 28, at 300 sites |
| A project's tally lasts until its rows change, and the oldest watermark until that site is heard. A request for kept rows that waits to be level looks at nothing else. | 63 to 33 at 1,000 sites, and 16 to 12 at 300 |
| An index of 50,000 rows or more moves its heap onto huge pages. | 191 to 167 for the whole node, side by side, for 12% more memory |
| A row is framed and shelved in fewer steps. | Framing went from 2.7 to 1.5 µs in a loop. No gain could be told from noise in a whole node. |
| A restarted node waits a round for offers, and recalls the whole history from the best. | One history instead of two, in its test. It was not timed. |

The first change moves work, and removes little. An endpoint now renders the whole page, where the index rendered only its changed rows. At 7 µs a row, that is calculated to be up to 1.4 cores across the fleet's sites, and 0.7 ms a page.
The benchmark's endpoints do not render, so it was not measured.

Intake is now the largest part. Its dearest lines are the first touches of a row or a dictionary, which is why huge pages help. Moving a heap of 800,000 rows onto them took 3 to 4 s in another thread, and the main one stopped for 16 ms at most.

**The overload is not gone.** `--slowdown 2.5 --faults --periods 3` goes by the wall clock, and uses no huge pages. The machine was much slower than for the runs above this section: the code that had failed 1.6% of listings with seed 53 now failed 40%.

| Side by side | Listings failed | Polls failed | Core before the faults | A whole poll's p99 in the last 10 s |
|---|---|---|---|---|
| Seed 53, before; after | 40%; 34% | 46%; 39% | 76%; **96%** | 20 s; **35 s** |
| Seed 63, before; after | 30%; 20% | 38%; 22% | 70%; **91%** | 36 s; 23 s |

The higher load before the faults looked like a regression. With the cores swapped, the first 10 s gave 75% and 88% before, and 73% and 74% after, so it was probably the cores.
The gain is small here, as an overloaded node had already stopped rendering.

## What was not tried

- Framing rows and making graves in C. They take about 18 of the 271.
- Making a busy endpoint render for itself. Its pages are most likely the 7% of a node that still goes on rendering.
- Shortening the longest polls. Their client fetches 100 rows a round trip from a project that changes about 440 a second, so CPU alone cannot mend them.
- Runs long enough for graves to be dropped, which begins after about 150 s.
- Giving an index node more cores.
