# Why a fleet that lacks CPU collapsed

*Making room and its rests were [taken out in 0.8.0](refuse-only-for-a-queue.md).*

**Decision.** A node that spends its time waiting for a core makes room, once it knows of a slow node or is itself falling behind. It rests between its turns,
gives up dear work first, refuses only where a call enters, and tells clients to stay away for longer.

**Result.** Thirty sites at the peak serve 72 to 77% of their calls on three cores, up from 42%, and 49 to 54% on two, up from 13%. Most launches are still refused,
and slow refusals and a rare hand-over remain. [The last changes](#making-room-sooner) follow the first design below.

## The problem

[The earlier work](collapse.md) made a starved fleet recover, but it still served little while it was starved. We squeezed 30 sites
onto two cores, and read the kernel's scheduler totals for each process.

- **Every node was always ready to run, so each got the same 0.016 of a core.** A quiet site's node needs about that. The hottest site's
  nodes need 0.04 just to refuse their calls, and index nodes need more. Their loops' turns grew to seconds, and they lost their leaders.
- **The quiet nodes refused little.** They waited 30 to 60 ms for each run, and shedding began at 100 ms. So they kept the cores
  that the busy nodes needed, and spent them on calls that then failed at an index or at a busy site.
- **A call could be shed at each hop:** at its entry, at a relay, at its home and at that home's leader. The earlier hops' work was lost.
- **Refused launches came back every second,** which took the refusals from 2,400 a second to 4,000.

## The floor

We then fixed the share of each kind of call that was let in, with the cheapest refusal that the HTTP server can give.

| let in | cores of 2 | served a second |
|---|---|---|
| Nothing | 1.1 | 0, with 4,000 refusals |
| Only reads | all | 950 to 1,250 |

A refusal cost about 120 µs, as a hundred processes keep each other's caches cold. Heartbeats and feeds took half a core. So on that day two
cores could serve under half of the calls even if they launched nothing.

## The rules

| rule | where |
|---|---|
| *Crowding* is the share of its time that a process waits for a core, beyond ten times what it runs. | `runtime/strain.py` |
| For [up to a minute](../bugs/late-timers-refused-for-a-minute.md) after it has met a slow process, a crowded one refuses a share of dear work, and then of status calls. | `runtime/strain.py` |
| Only the entry refuses for crowding. It does so before it reads the token, with a `Retry-After` of up to 5 s. | `api/gateway.py` |
| A leader refuses no write that its follower has let in. No node sheds a delete or a call that it only relays. | `net/server.py` |
| A follower that is short of CPU waits 3 s longer for a silent leader, and is handed no leadership. | `store/election.py` |

The need to have met a slow process is a guard. A node beside other programs can be crowded and still serve everybody, and refusing would
help nobody there.

## Figures

`benchmarks/collapse.py --cores 16,17,18,19 --seed 11 --warmup-s 6 --before-s 4 --overload-s 24 --after-s 8`, with `--squeeze-to` 3 or 2. Each row is one run on
a 32-core AMD EPYC that other work kept full, and its speed varied by a third between runs. **Four cores did not hold the load before the squeeze,** in any version, so no run shows a recovery.
The thresholds were chosen on the same seed. *Served* counts each planned call once, if its first try was answered within 2 s. A step is *late* if a read showed
it unfinished 15 s after it was acknowledged.

| cores | code | served | of launches | a 429's p50; p99 | elections | late steps |
|---|---|---|---|---|---|---|
| 3 | `3039912` | 42% | 16% | 1,394 ms; 24 s | 82 | 587 |
| 3 | All the rules | 49% | 14% | 14 ms; 0.65 s | 0 | 0 |
| 2 | `3039912` | 13% | 2% | 692 ms; 23 s | 109 | 307 |
| 2 | All the rules | 40% | 7% | 16 ms; 4.9 s | 4 | 0 |

The steps on two cores, in the order in which they were tried. Changes in one row were not measured apart.

| | served | a 429's p50; p99 | leaders given up |
|---|---|---|---|
| `3039912` | 16% | 735 ms; 15 s | 175 |
| Crowded nodes refuse dear work, no read is refused, and leaders refuse no follower | 29% | 92 ms; 14 s | 97 |
| Also cheap refusals and the longer `Retry-After`; reads are refused from a crowding of 0.22 to 0.5 | 23% | 14 ms; 4.2 s | 10 |
| Reads from 0.3 to 0.8, and patient followers | 36% | 18 ms; 3.8 s | 9 |

The last of those runs had 27 late steps. The first three rows count too few deletes as served, which are under a tenth of the calls.

## What failed

- **Never refusing a read.** It costs only three times its refusal, but that left the hottest site with too little to refuse the rest.
- **Later thresholds.** With dear work refused from 0.25 to 0.55, one run on three cores served about 1,300 calls a second where 0.1 to 0.3 served 1,850.
  Other work began on the machine during that run, so this is weak evidence.
- **Longer rounds of voting for a starved group.** At a 250th of a core, ten simulated elections took 1.1 to 5.8 s, against 1.2 to 6.9. It was taken out.
- **Tuning in the simulator.** With a flat cost for each callback, a refusal costs nearly as much as a read, so the simulator shows the rules and not their gain.

## Status calls were refused twice

With the refusals of reads switched off, half of the reads still got 429. A status call takes the usual way if its server is elsewhere, or if its node has
not confirmed its copy of the directory for a second. There it was refused as dear work. Only calls on that way renew the confirmation, so refusing them kept it stale.
A status call is now drawn for once, as it enters.

## Rests, which were taken out

A crowded process slept whenever it had caught up. Its work then came in batches, and fewer processes were ready to run, so a busy one could have more than an equal share.
They [came back](#making-room-sooner) in a narrower form, as `runtime/rests.py`.

Three labs of six sites ran side by side, once, on busy cores. Their site nodes took 1.13 cores with no rest, 1.09 with rests of 20 ms, and 0.94 with 45 ms.
Then one lab of 30 sites on three cores refused 97% of dear work, and took each variant in turn for 16 s. Status calls were still refused twice.

| variant | served | a 429's p99 | site nodes' cores | the hottest node's wait for a core |
|---|---|---|---|---|
| No rest | 39% | 5.8 s | 2.35 | 86% of its time |
| `SCHED_BATCH` | 41% | 0.80 s | 2.38 | 89% |
| Rests of 40 ms | 39% | 0.13 s | 2.18 | 49% |
| Rests of 70 ms | 39% | 0.08 s | 2.06 | 25% |
| No rest, and every call refused | 0 | 0.006 s | 1.23 | 4% |

Rests hide the crowding, so the design that was built went by how many times as long as it runs a process waits. Together with refusing status calls once, it
[served 76 to 78% on three cores](faults-of-0.7.0.md#too-few-cores) against 53 to 57%. Once it had settled, a 429's p90 was under 90 ms.

But in five runs of six the fleet was not normal 16 s after it got its cores back, and on two cores it had over twice the elections, nearly all of them hand-overs.
The slowest refusals took twice as long. Nodes also went on resting in lightly loaded labs on shared cores. The patch has a fix for that last fault, which only the simulator has tried.
The others were not traced. Its thresholds were chosen while another lab had taken the whole machine, so they deserve a second try.

## Making room sooner

[A later check](faults-of-0.7.0.md#too-few-cores) found more elections and a slower recovery than before. To try the suspects apart, one lab of 30 sites ran the peak load on seed 1,
and its nodes changed their rules between squeezes of 16 or 20 s. **Each row below is one squeeze, on a busy machine whose speed drifted,** so only large differences mean anything.

| Rules, on three cores | Served | Of launches | A 429's p50; p99, ms | Hand-overs |
|---|---|---|---|---|
| `b1fd8ea6` | 65% | 22% | 86; 3,865 | 4 |
| The same, without `b4e34811` | 77% | 29% | 21; 2,530 | 1 |
| The same, but with status calls refused twice | 63% | 24% | 42; 3,725 | 2 |
| The same, with the earlier rests | 62% | 20% | 70; 5,868 | 1 |

So the loss came with `b4e34811`, which made a node wait longer before it counts as slow. **The trouble was the start of an overload.** Slowness needs three late timers and then 2 s,
and a starved node's timers fire seconds apart. Hardly a call was refused for 4 s, and the queues of those seconds took ten more to work off.
Undoing that commit would bring back a minute of refusals after one stall. Instead, a crowded node now makes room once it has been late, with work for 85% of its time, for 1.5 s.

| Rules, on three cores | Served | Of launches | A 429's p50; p99, ms | Hand-overs |
|---|---|---|---|---|
| That sign after 1 s, lists refused first, and rests whenever crowded | 78% | 41% | 67; 1,512 | 0 |
| Without the new sign | 50% | 12% | 165; 7,448 | 8 |
| Without rests | 46% | 10% | 46; 5,152 | 2 |
| Rests of 40 ms in place of 75 | 62% | 15% | 50; 4,603 | 4 |
| With `SCHED_BATCH` | 77% | 39% | 57; 2,359 | 0 |
| **Rests only while it makes room** | 78% | 39% | 50; 4,417 | 0 |
| Every crowded node makes room, with no other sign | 80% | 41% | 45; 442 | 0 |
| That, without rests | 62% | 15% | 17; 1,558 | 1 |

The four rows under 70% began with a median call of 18 to 35 ms, and the others with 2 to 10 ms, so they overstate what each part gains.
We chose the row in bold, because a node that knows of no shortage then never rests or refuses, and a healthy fleet pays only a few sums a second.
Making room with no other sign had the best tail, but a node beside other programs would refuse work that it could serve.
For the same reason the sign then gained its need for late timers and went from 1 s to 1.5, after simulated tests of one stall had failed.

**Nearly all elections were hand-overs,** and no follower needed more patience. A follower has less work than its leader, so on the same short cores it is often on time for a moment.
It now must have been on time for 10 s. A starved leader also hears late of its syncs, and blamed its disk in 9 of one run's 11 hand-overs.
If both it and its successor are late, it now waits 8 s for a sync. These two rules are in no row above, and only simulated tests show them apart.
The election timers did not change. But a resting follower counts as short of CPU, and so waits 3 s longer for a leader that is silent and has not closed its connection.

All of it together, at `a50bc251`, with `collapse.py --warmup-s 6 --overload-s 40 --after-s 16` from seven cores of a busy machine. It did not run in turn with the older code.

| Cores | Seeds | Served, % | Of launches, % | Elections | Steps unfinished after 15 s | A 429's p50, ms | Its p99, s | Normal again after, s |
|---|---|---|---|---|---|---|---|---|
| 3 | 830417, 830641, 830867 | 72, 77, 72 | 20, 25, 21 | 0, 0, 2 | 0, 0, 0 | 57, 49, 53 | 1.3, 1.3, 3.5 | 6, 2, 6 |
| 2 | 830529, 830753, 830971 | 49, 54, 50 | 3, 5, 3 | 0, 0, 1 | 20, 2, 34 | 99, 92, 98 | 8.8, 13.0, 8.9 | 6, 6, 6 |

The three elections were hand-overs. The first two runs on two cores each began one more, which led to no new term. All five blamed a slow disk, in about the first seconds of the squeeze,
before the leader counted its timers as late. So the rule for disks does not yet cover the start of an overload.

Two ideas were dropped. On two cores, a profile of 1,767 samples of user time was flat. Reading HTTP requests and answering those that need no wait took 12%, of which shedding took 3%.
So **a cheaper refusal** has little to gain. The listing feed and the check of links took 2.5% each, so **stretching those** has little too.
Rests of 150 ms served 27% on two cores, against 23% with 75 ms, which is within the noise.

## Beside other programs

A lab of three sites shared one core of a busy machine with loops that only spin, each in a session of its own. It got 6 calls a second, for 15 s with 3 and 5 loops and for 30 s with 7.
Each row is one run, with and without `7f37b4ce`.

| | Refused with 3 or 5 loops | With 7 | The last 429 after the loops ended, at 40 calls a second |
|---|---|---|---|
| Without | 0 | 63 of 178 | 4.4 s |
| With | 0 | 55 of 177 | 0.9 s |

With 8 loops, a frozen, a killed and a cut leader were each replaced. No launch that got 429 or 503 left a server. But once that lab had been overloaded, it still refused
nine launches in ten 45 s after its load had fallen to 6 calls a second, though its median answer took 0.11 s. Whether it could have served them is not known.

## Two tests that passed by luck

Two simulated tests failed at `421014f0`. We suspected `98c5cf17`, which lets a short queue stand for 3 s, and were wrong. Without it, the same ones of 24 seeds failed.

| Rule | Seeds on which its test failed before | After |
|---|---|---|
| A lull of under 3 s ends a node's rests, but not its refusals. | 5 of 24 | 0 of 100 |
| A crowded node with no idle moment does not count as slow at the look at which it begins to make room. | 20 of 48 | 0 of 100 |

**A node's refusals could end themselves.** They left it with work for about 5% of its time. One look below that made it forget that it was crowded, and it let all lists in again while the cores were still short.
Rests still end at once, because they once lingered in lightly loaded labs. We tried no other value than 3 s.

**Making room and counting as slow could come at the same look,** as lateness can triple with each, from 0.5 to 1.7 to 4.9 s. Making room after two looks that were each 0.4 s late still failed on 13 of 48 seeds, and was dropped.
The rule that we kept fixes the order and gains nothing else that we could measure. Over 24 seeds of that test's shortage, with and without both rules, 5% of the node's own status calls were served, and 19% of those through another site.
Their mean p99s were 32.8 and 8.1 s before, and 32.9 and 8.2 s after. Neither rule has run in a real lab.

## What remains

Launches get far less than their share, as each costs many status calls. A refused one also comes back and competes with first tries.

Most of what is served is reads. The kernel's equal shares still bound the hottest site, and on two cores it can barely refuse its calls in time.
With the first design, a fleet that was only just short of CPU refused more, and answered sooner: before the squeeze, 12 to 34% of answers were 429s with a p99 of 1.4 to 2.9 s,
against 9 to 22% and 4.7 to 5.9 s. The overload by clients that only make projects and users was not run.

A node judges its crowding only when its timer runs, which in a sudden shortage can be seconds late.

Four more simulated tests depend on their seed. Each expects a crowded fleet to refuse nothing or not to rest, and fails on one to four of 12 seeds, with and without the last two rules.
The likely cause is that their ordinary load keeps the leader close to the 85% at which it makes room. That threshold was chosen in real labs, so we did not tune it in the simulator.
