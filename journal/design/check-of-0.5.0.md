# The check of 0.5.0

**Decision.** The new code is read for the schedules that break a promise. Clients are then recorded under faults on separate machines, and
the simulator runs new seeds. After each round of fixes all of that runs again.

**Result.** No run lost a write or exceeded a quota. Reading found two faults, the labs one and the simulator seven, and those are fixed. **The last round still fails:** its labs were
clean, but two of 1,800 simulated fleets broke a promise. Every round of new seeds found something, so more such faults probably remain.

## The problem

Keys, polls, quota restores, the store's tables and the charging of projects were all rewritten. Labs on the one shared machine were
starved of CPU, so their failures proved little. They had left two things open: a poller that kept `UNKNOWN` rows, and a 503 that named a healthy site
for a tenant at its limit. No lab below showed either, though the simulator showed the first three times.

## By reading

| Schedule | What happened | Fix |
|---|---|---|
| A copy of the directory catches up past a trim from two regions, of which one lags. | It dropped a living project. A site would then forget its quota totals, and a region a user's grants. | [Survivors are named by key](forgetting-deletions.md). Our first fix left out those in the same batch, which another source can overtake. |
| A site opens while another is cut. | The cut site listed and polled the new zone as empty, with an age of 0. | It asks the directory first, or gives 503. |
| Each of 75 kinds of change is shed at each of its steps. | Nothing: every 429 and 503 had changed nothing. | `tests/api/test_refusals.py` stays. |
| Each cached record that a transaction reads is compared with its row, in 292 tests. | Nothing. | |

We read, and found nothing in, the life of keys and routes, batched reports, aborted transactions, censuses and evacuation. Most of the
simulator's finds were in code that we had read.

## The runs

The sizes were fixed before the first run. Each machine had 8 virtual cores.

- **The campaign:** eight machines, each with `python -m skerry.lab.chaos.campaign --runs 1 --first-seed SEED`.
- **Power cuts:** `skerry lab create --sites 13 --regions 2 --hosts 10 --host-size 640,2621440,10000 --loss 1 --boot-ms 50` over seven machines, and on the first
  `skerry lab chaos --watch --cut SITE --seconds 240 --kind tight --fullness 0.07`. The other six met ten faults. Five were power cuts, of one, three, one, six and one machines,
  which dropped the replicas' unsynced writes and boot marks. Two were freezes and three partitions, one of them one-way. The cut site's disks were emptied, since `lab up` heals cuts.
- **The simulator:** `python -m simulation --scenario fleet` and `quota`, and the usual mix.

| Commit | Campaign: seeds; calls; faults; result | Power cuts: seed; calls; result | Simulator: seeds; failures |
|---|---|---|---|
| `17824bf` | 915000 to 915007; 3,027,556; 292; **two labs failed** | 915101; 539,740; clean | 15,000 mixed, 1,700 `fleet`, 800 `quota`; **5** |
| `d781aa1` | 915004, 915006 and six from 931000; 2,905,414; 291; clean | 931100; 508,176; clean | 1,200 `fleet`, 400 `quota`; **1** |
| `c9b9e09` | 940000 to 940007; 3,120,148; 282; clean | 940100; 489,632; clean | 10,000 mixed, 3,750 `fleet`, 1,300 `quota`; **3** |
| `ae5a238` | 959000 to 959007; 3,038,313; 296; clean | 959100; 512,374; clean | 1,200 `fleet`, 600 `quota`; **2, not fixed** |

| Seed | Cause |
|---|---|
| Lab 915004: three rows of age 0 outlived their 404 by a second. | A listing of one project moved the site's mirror to a revision whose other changes were not shelved. An index that pulled just then claimed that revision, so the site patched nothing in. |
| Lab 915006: two pages lacked a launch that their node had forwarded. | Almost surely the same, which also makes a node drop its note. That is inferred from the history. |
| `fleet` 91610088 | A region's clock was ahead before its restore, so sites never saw its republished records, and ignored its ledgers. The manual had a caveat for this. Sequences now leap with the restore's revision. |
| `fleet` 91610409 | A guest had grown since the move that a backup caught, and its claim stayed small. |
| `quota` 91700402 | Pulls of late projects did not take turns, and two of five waited for ever. |
| `fleet` 91600841, 93110301 and 91600849 | A poller kept an `UNKNOWN` row, or missed a retirement. See [polls](polls-from-the-index.md). |
| `quota` 94830158 | The doctor found nothing while a restored region enforced no limit. |
| `fleet` 94860068 and 94930165 | A reserve waited for rights at a retired site, and nothing began the recount. |
| `fleet` 95915182, **open** | Probably a restored claim that is larger than its guest, on a host whose room was sold again. A rebuild grows the guest with no check for room. It also fails without the fix for 91610409. |
| `fleet` 95918182, **open** | A poller kept an `UNKNOWN` row once more. The cause was not traced. |

The first try of the power cuts, seed 915100, crashed before any fault: `--cut` planned a load for the cut site too. In the first two rounds, writes resumed at worst 1.11 and 1.04 s
after a leader froze, and 0.35 s after one was killed.

## The large lab

`verification/one_machine` ran three times on one 32-core machine, each on a new seed. In none was a write lost, a limit passed or an answer wrong.

| Commit | Seed | Calls; faults | Idle CPU, and in the busiest 10 s | Failed calls that no fault excuses |
|---|---|---|---|---|
| Before the last changes to asks | 875304913 | 1,779,129; 71 | 16%; 11% | **1**, a quota's 503, never reproduced |
| `417f22f` | 798643157 | 1,645,036; 60 | 17%; 7% | **2,479** |
| `ae5a238` | 271587223 | 1,697,259; 74 | 21%; 13% | 0 |

Other tests ran beside the second, and its load was 74 ms late at p99, where over 20 means too few cores. Of the five examples that it printed, four came from a replica
that took 6 s to refill an empty disk. We take the lack of CPU for the cause, but did not prove it, and no later fix was aimed at it.

## What this does not show

- The whole peak was not run under faults.
- The machines with a load of the family were short of CPU: the two that failed were 10% and 26% idle. Under 15% idle a 429 is excused.
- With `--watch`, failed and slow calls are counted and not judged. Most hypervisors' records were on other machines, and were not checked. One machine never lost power.
- Eight simulators at once can outgrow 32 GB on `fleet` seeds. The kernel killed some, and the command then waits for ever. Up to 6, 15 and 97 of the first three rounds' seeds have no verdict for that reason.
