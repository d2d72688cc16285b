# Everyday faults under the peak load, in 0.7.0

Sick hosts, a power cut, a slow node and a long cut meet their targets. A dead machine missed its p99 in one run of three.
**Too few cores misses,** and a lost region and an unused site were not measured under the peak load.

Every run used real processes, 1% loss and the stated load's rates for each site, unless its row says otherwise. No seed had been used for tuning.
No answer was wrong, but for four that the load counted as such, which are [described below](#too-few-cores). Both machines were 32-core AMD EPYC virtual machines with Python 3.11.

- *Alone:* the machine ran only these labs, up to four at once on eight cores each. Its host kept it waiting for 29 s in the first run of `332af02a`, and under 3 s in each other.
- *Shared:* two or three labs ran at once on five cores of a busy machine.

## The rows

Each row has three runs of `332af02a`, in their order, with the worst in bold. That commit had [rests](short-of-cpu.md#rests-which-were-taken-out), which were then taken out. They began only on crowded cores.

| Fault | Target | Method | Runs | Verdict |
|---|---|---|---|---|
| A machine with a replica of every group dies | Launch p99 of 200 ms in the next 6 s | `lost_machine.py --how killed`; 20 sites, 3 regions; alone | **354**, 171, 169 ms | Missed in one run |
| | The slowest in 1 s; no 429 or 5xx | | **513**, 330, 311 ms; no call failed | Met |
| A host dies, and its connection closes | Launches avoid it within 1 s | `sick_hosts closed`; 6 sites; shared | **1**, 0, 0 probes went to it, that one at the moment of death | Met |
| A host falls silent | Within 5 s | `sick_hosts silent`; 6 sites; shared | 2.43, 2.48, **2.50** s | Met |
| Either, with a mock IPMI BMC | Its opted-in servers run elsewhere in 2 minutes | The same six runs, with 8 such servers | All did, in 69.6, 70.3, 69.7 and **72.4**, 71.7, 68.8 s | Met |
| Three hosts of 40 fail every boot | No ERROR; the doctor names them | `sick_hosts broken`; 6 sites; shared | 300 of 300 became ACTIVE, and it named just those three, each time | Met |
| A site loses power, and one machine stays dead | Serves within 30 s, with nothing lost | `lost_sites power --sites 6 --period-s 12`; the hottest site, whose leader stays dead; shared | It launched 2.0, **3.1**, 2.1 s after its processes were started; the final audit lacked no server | Met |
| A node runs a tenth of the time | Under 0.1% of others' calls get 429 | `lost_machine.py --how slow`, which slows one node of every group; 20 sites; alone | No call failed. Launch p99 in the first 6 s was 372, **1,033**, 1,002 ms | Met |
| Thirty sites get 3 cores; 2 | 65%; 40%; no election; steps end; a 429 in 100 ms | [Below](#too-few-cores) | | Missed |
| A site's link is too thin for its pages | The excess gets a quick 429 | Four sites over real TCP; one on 2 Mbit/s is asked for 63 pages a second, the hottest site's share. An outside driver sent them, with a lighter load elsewhere; shared | 45.8, 47.1, **47.4**% of its listings got 429. All took 0.34, **0.36**, 0.35 s at the median and 0.82, 1.09, **1.28** s at p99. In the last run under 0.05% got 503 | Met, if a third of a second is quick |
| | Others see nothing | | No other call failed; listings elsewhere had a p99 of **83**, 74, 80 ms | Met |
| A tenth of the sites are cut past the trim, and return together | Others' p99 within 2x | `lost_sites long-cut --sites 20`; two sites with no region's node; the cut is 20 s and a trim's round 5 s; alone | Before, during and after: 110, 101, 147; 62, 49, 45; **69, 57, 114** ms | Met |
| | No election; listings fresh in 10 s | | None; 1 s each time | Met |
| | They serve their own VMs | | Their launch p99 in the cut was **10,301**, 29, 2,779 ms. The load has no reserves, so a launch there without rights is repeated for 10 s. Their own reads were not counted apart | Not shown |

The seeds alone were 508348, 510649 and 501406, and those of the shared benchmarks 640117, 640229 and 640331.
In each run with a dead host, one to three deletes were still unfinished after 30 s, which is before the fence.
The long cut's directory held only a few hundred projects, so it says nothing of a sweep of 50,000.

## Too few cores

`collapse.py --warmup-s 6 --overload-s 40 --after-s 16`, from seven cores, alone. Thirty sites [need 5.6 to 6.6 cores](figures-of-0.7.0.md) on this machine, where the target assumes 4 to 5.
The two commits ran in turn, but on different seeds, and `764db1ef` beside one other lab in place of three. Its seeds were 514540, 525117 and 513690.

| Cores | | Target | `764db1ef` | `332af02a`, with rests |
|---|---|---|---|---|
| 3 | Served, % | 65 | 57, **53**, 57 | **76**, 78, 78 |
| | Of launches, % | | 24, **19**, 23 | **28**, 32, 30 |
| | Elections | 0 | 1, **5**, 2 | 1, **2**, 0 |
| | Steps unfinished after 15 s | 0 | 0, 0, 0 | 0, 0, 0 |
| | A 429's p50, ms | 100 | 14, **17**, 13 | **46**, 44, 45 |
| | Its p99, s | 0.1 | 1.8, **2.5**, 1.5 | **4.9**, 3.4, 4.1 |
| | Normal again after, s | | **10**, 8, 8 | **over 16**, 14, **over 16** |
| 2 | Served, % | 40 | 31, **25**, 29 | **34**, 48, 39 |
| | Of launches, % | | 5, **3**, 4 | **3**, 5, 3 |
| | Elections | 0 | 4, **12**, 6 | **23**, 9, 19 |
| | Steps unfinished after 15 s | 0 | 36, **82**, 51 | 61, 8, **66** |
| | A 429's p50, ms | 100 | 23, **34**, 26 | **106**, 76, 96 |
| | Its p99, s | 0.1 | 5.7, **9.2**, 5.5 | 12.0, **12.2**, 12.2 |
| | Normal again after, s | | **12**, 12, 10 | over 16 in all |

**Neither column is the released code.** That is the first, with [no refusals for a moment's lateness](../bugs/late-timers-refused-for-a-minute.md) and with
[status calls refused only once](short-of-cpu.md#status-calls-were-refused-twice).

That code, `b24955fa`, first ran on the busy machine, beside a whole run of the project's checks. It began from four cores, which were already too few, so these runs
show no recovery and do not compare with those above. They have more unfinished steps, and refusing fewer status calls may be part of the cause.

| Cores | Seeds | Served, % | Of launches, % | Elections | Steps unfinished after 15 s | A 429's p50, ms | Its p99, s |
|---|---|---|---|---|---|---|---|
| 3 | 715003, 715211, 715417 | 67, 70, **64** | **8**, 12, 9 | **5**, 1, 3 | **21**, 0, 0 | 24, 21, **30** | 2.3, 2.0, **2.9** |
| 2 | 508348, 715107, 715313 | 39, 42, **22** | 2, 2, **1** | 12, 8, **57** | 195, 257, **387** | 63, 46, **140** | 3.7, 12.0, **22.9** |

So its worst run misses every target of this row. Most of the elections were starved leaders handing over.

The load counted **a wrong answer in two runs on two cores.** On seed 715313 it was a resize that got 202, and that the load did not see finish within 30 s.
In that run 369 waits for ACTIVE also ran out, as most status calls were refused. Whether the resize finished later was not checked.
The other was with rests, on seed 508348, and its text was not kept. It may be of the same kind, but that is not known: two more runs of that seed, one with rests, had none.

**The load's check was at fault in each case whose text we have.** Seed 508348 ran twice more at `b1fd8ea6`, from four cores to two, and one run counted such a resize.
The check took refused reads as proof that the resize had not ended. It now counts a wrong answer at once only if every read was answered, and otherwise reads the server again after the load.
Four runs with that check and twelve times the resizes (seeds 930011, 930127, 508348 and 930241) lost sight of 1, 1, 6 and 0 resizes. All eight had reached `VERIFY_RESIZE` with the right flavor,
and no answer was wrong. How long they took is not known. The load now also prints each wrong answer as it counts it.

### The released code, alone

`97e19b9` then ran as `764db1ef` had, beside one other lab, on seeds 617872, 611680 and 602605. The two did not run in turn.

| Cores | Served, % | Of launches, % | Elections | Steps unfinished after 15 s | A 429's p50, ms | Its p99, s | Normal again after, s |
|---|---|---|---|---|---|---|---|
| 3 | **45**, 72, 57 | **5**, 21, 10 | **20**, 6, 7 | 15, 0, **500** | **91**, 24, 70 | **10.7**, 3.5, 5.9 | over 16 in all |
| 2 | 23, 30, **21** | **2**, 3, 2 | 38, 21, **41** | **289**, 48, 155 | 116, 110, **130** | **24.8**, 10.4, 15.5 | over 16, over 16, 14 |

The last run on two cores counted two more resizes that it did not see finish.

**This has more elections and a slower recovery than `764db1ef`.** So we were wrong to blame those on the rests, whose runs were better than these. The suspects are the two changes that stayed,
as each refuses less or later. They were [later measured apart, and the rests came back](short-of-cpu.md#making-room-sooner), which supersedes this section's figures.

## Not measured under the peak load

Each was one run of an outside script at `b4e34811`, on a small lab.

| Fault | Result |
|---|---|
| A region is lost | Revoking a token and disabling its user and project all worked. For the region's projects, a first launch, a keyed launch with no site, a new server group or key pair and a higher limit got 503, which the script counts as a failure. Re-homing was not run. |
| Sites are lost with free quota | The script held. |
| A limit is lowered while an unused site is cut | The script held. |

## Scripts and recorded runs

Ten outside scripts, one for each everyday fault of 0.6.0, all held at `332af02a` or just after it. So did the power cut's variant with a clean stop.

An outside recorder judged clients' calls on six sites against the promises. *Grey* faults are splits, flaps, thin links, slow disks and stuttering nodes.

| Faults | Commit, seed | Calls | Findings |
|---|---|---|---|
| All kinds, with no idle CPU | `b4e34811`, 830211 | 39,538 | 266 calls got 429, and one write waited 1.13 s after its leader died. No answer was wrong. |
| Grey, with no idle CPU | `b4e34811`, 830212 | 34,639 | 900 got 429. **Two answers were wrong,** [a limit](../bugs/old-limit-passed-for-current.md) and [an age](../bugs/ages-left-out-the-rendering.md). Both are fixed. |
| All kinds | `332af02a`, 830377 | 45,174 | None. |
| Grey | `332af02a`, 830378 | 46,124 | No answer was wrong. An ended token got 503 in place of 401, at a site that was cut during the call. [The manual](../../docs/reference/identity.md) allows that, but the recorder counts it as a violation. |
| All kinds, with almost no idle CPU | `1c2b289f`, 830491 | 39,460 | None. |
| Grey, with almost no idle CPU | `1c2b289f`, 830492 | 42,496 | None. |

## A spare's takeover

It had been said to stall the leader for 60 ms. In one run at the hottest of six sites under the peak load, the slowest of 209 writes within a second of the takeover took 23 ms.
The spare had been made ready with `skerry group spare`. One that must first copy the data was not timed.
