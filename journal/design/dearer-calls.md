# What made the ordinary calls dearer

**Decision.** Calls that leave a site stay doubled, and sites go on keeping rows. The one waste that we found, checking
every link each second, was removed.

**Result.** An idle site of 100 runs 25,800 bytecodes a second in place of 42,500. Only a small part of the rise in cost
since `d613cf1` was won back.

## The problem

On 100 real sites at the stated load, the sites used 16.1 cores where `d613cf1` used 14.7. A status call's p50 had gone from 2.9 ms to
3.3-4.1, and a launch's from 5.5 to 6.6-7.3. **Only a small part of that was won back, and the 100 sites were not measured again.**

## Counts

The machine was busy, so we counted instead of timing. A throwaway tracer followed four simulated sites, with 40 calls of each kind
150 ms apart, and an idle span was subtracted. It leaves out sockets, TLS, HTTP and the real clock. Each cell is `d613cf1`, then the tree before the change below.

| Call | Bytecodes, thousands | Messages between processes |
|---|---|---|
| Status at a follower | 2.0, 2.2 | 1.6, 1.5 |
| Status at the leader | 2.4, 2.6 | 1.8, 1.8 |
| Status at another site, over a direct link | 4.0, 5.4 | 3.8, 6.0 |
| A page of 100, with the index node's part | 9.9, 11.0 | 3.5, 5.5 |
| A launch and its report, at the site's three nodes | 20.2, 22.3 | 6.3, 6.3 |
| A delete and its report, at the same | 18.1, 16.8 | 6.0, 4.3 |

- **A status call or a launch at its own site has no new message, timer or sync.** Their 8 to 10% more code is spread over dozens of
  functions. No one of them adds 1% to a launch.
- **A call that leaves the site is sent and answered twice.** On 12 real sites with 1% loss, run side by side, that took a forwarded
  status call's p99 from 260 ms to 43. We kept it.
- **A launch now reaches the project's other sites**, which [keep its rows](absence-at-a-cut-site.md). For a project of 160 servers at
  two sites that was 1,400 bytecodes at the other site and 13,000 at the index. An allowance bounds it, and we kept it.
- On those 12 sites, a site's event loops woke 332 times a second against 335. They made 571 reads against 513, and 442 writes against 438.
  The sites used 1.04 cores against 0.96, and the regions 0.09 against 0.16, so **the fleet's total was the same**: 1.17 against 1.16.

## The one waste

Four sites could not show it. At 100, a node has 80 links, and each second it checked them all and searched its mesh for missing ones.
Now an idle link says when it is next due, and the mesh is searched only after a link or the fleet map changes.

| An idle site of 100 | Bytecodes a second |
|---|---|
| `d613cf1`, which kept no mesh | 21,200 |
| Before | 42,500 |
| After | 25,800 |

## Wrong guesses

- **The clock's three readings** take 0.25 µs where one took 0.06. They were about 1% of a busy leader's samples.
- **Pacing at a quiet site.** At 12 sites a launch with rights in hand had a p95 of 10.4 ms against 10.3.
- **Pacing as a limit on goodput.** We thought that its wait might leave the leader idle while every turn was taken. At 3,000 launches
  a second, side by side, no pacing changed goodput by +8% and -4%, and ending the wait at eight requests by +7% and -5%. Both were dropped.
  At 1,200 a second, pacing does add 2.5 to 4 ms to a launch's p50.

## The overload

**The bench had not become dearer.** It counted each process with its children, to include API workers. Its senders are its own children,
so they were counted twice: 2.10 cores against 0.99.

Its p99 past capacity is no queue at the site either. It repeats a refused launch each second for 10 s, so a site that is slightly too slow
shows about 10 s. At 2,667 launches a second `d613cf1` had a p99 of 12.1 s, and the later code 14.3 s.

`benchmarks/pressure.py overload` repeats nothing. These runs alternated, on six cores of a machine with a load average of 30 to 70.

| At 5,000 launches a second | Goodput | Share of that run's best | A 429's p99, ms |
|---|---|---|---|
| `d613cf1` | 2,504, 2,810, 1,526 | 100, 100, 78% | 122, 107, 156 |
| The later code | 2,683, 2,239, 1,400 | 100, 100, 74% | 127, 147, 213 |

In the third pair the machine was busiest, and the load was 2.6 times the best goodput. **Near capacity the later code may be slower.** Offered
2,200 to 2,500 a second it served 1,560 to 2,190 in nine runs, and `d613cf1` 1,760 to 2,300. Its leader's API workers do not seem to be the cause, as it served
1,190 to 1,800 without them. Side by side at 1,200 a second and without workers, the two leaders used 0.68 and 0.70 cores. A quiet machine must settle this.
