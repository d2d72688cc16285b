# Why a fleet that lacks CPU collapsed

**Decision.** A node that spends its time waiting for a core, and knows of a slow node, takes on less new work. It gives up dear
work first, refuses only where a call enters, and tells clients to stay away for longer.

**Result.** Thirty sites at the peak serve 49% of their calls on three cores, up from 42%, and 40% on two, up from 13%. On three there
was no election and every acknowledged step ended. The aim of 65% on three was missed. On two, a few elections and slow refusals remain.
[Later runs on new seeds](faults-of-0.7.0.md#too-few-cores) had elections on three cores too.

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
The code and its tests are in `experiments/rests.patch`.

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

## What remains

Most of what is served is reads. The kernel's equal shares still bound the hottest site, and on two cores it can barely refuse its calls in time.
A fleet that is only just short of CPU now refuses more, and answers sooner: before the squeeze, 12 to 34% of answers were 429s with a p99 of 1.4 to 2.9 s,
against 9 to 22% and 4.7 to 5.9 s. The overload by clients that only make projects and users was not run.
