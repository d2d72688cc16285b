# A commit that goes on sooner without a late replica

**Decision.** A commit still waits 50 ms for a late replica. Waiting 5 ms takes at most a fifth off the launch's p99 at a site that is short of CPU, and nothing when its stops are long.
It would also leave such a site with hardly a moment in which it could [resume by itself](witnesses.md).

## The problem

On 300 real sites [the slowest launches spent 150 ms committing](time-at-full-size.md), on machines that were short of CPU. A commit waits for all three replicas, so we guessed that it waited for the slowest.

## Measured

`python -m experiments.late_replicas --seconds 50` stops a node for a fifth of the time, in stops of random length. Launches go to all three nodes. These are single simulated runs of about 1,000 launches, so a p99 is good to about a tenth.
Each cell has the p99 in ms, and then the share of the time in which all three replicas were in sync. Waiting only for a majority bounds what any rule could gain.

| Who stops; the mean stop | Waits 50 ms | Waits 5 ms | A majority |
|---|---|---|---|
| One follower; 10 ms | 32; 78% | 26; 4% | 25 |
| One follower; 30 ms | 59; 20% | 56; 12% | 60 |
| One follower; 100 ms | 138; 12% | 135; 8% | 157 |
| Each node; 10 ms | 61; 74% | 50; 0% | 46 |
| Each node; 30 ms | 139; 10% | 121; 0% | 116 |
| Each node; 100 ms | 371; 8% | 371; 4% | 347 |

`python -m benchmarks.witnesses --rates 60 --cuts 0` ran real processes on three cores beside four spinning loops and other work, three rounds of 10 s in turn.

| Launch, ms | p50 | p99 |
|---|---|---|
| Every replica | 5.6, 4.6, 8.0 | 15, 13, 120 |
| A majority | 8.1, 5.2, 5.3 | 18, 12, 15 |

We did not trace the run with 120, which may be this wait or the other work.

**The guess was mostly wrong.** A replica that is often 50 ms late is already left out, for up to a minute each time. What remains is the stops of the node that took the launch and of the leader, which no commit rule avoids.
"Committing" includes the leader's own stops, since it must run to send the entry and to hear the answers.

## What is left

- Run 300 sites with `await_every_replica = false`. That gives the bound on real machines, with no new code.
- If that gains much, shorten the wait only at a site whose late replicas have lately cost over 1% of its time.
- A site is short of CPU less often if [a life costs less](cheaper-commits.md).
