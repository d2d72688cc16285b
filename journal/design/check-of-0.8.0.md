# Checking 0.8.0 from outside

**Decision.** The outside check now lives in [`verification/record`](../../verification/record/README.md). A model that wrote none of the fixes ran it.

**Result.** [The runs of the final source](#the-final-source) are at the end. The first eleven runs found no loss, and one wrong answer that is still open. Their cores were at most 6% idle, so none judged time or needless refusals.
**Three of [four later runs](../bugs/untraced-violations-in-region-faults.md), with eight cores each, failed.**

| Commit | Seed | Profile | Calls | Violations |
|---|---|---|---|---|
| `af557147` | 530101 | `kill_leader` | 25,865 | None |
| `af557147` | 530104 | `none` | 12,239 | None |
| `af557147` | 530102 | `all` | 35,664 | A stale list of ports, before [its fix](../bugs/copies-passed-for-the-truth.md) |
| `af557147`, updated during the run | 530103 | `hosts_restore` | 52,072 | A false 404, likewise |
| `013e4922` | 530105 | `disks` | 33,921 | 2 false alarms |
| `c4ffa501` | 530106 | `grey` | 38,873 | 6 false alarms |
| `89e63514` | 530107 | `homes` | 43,918 | 4 false alarms |
| `26323eb6` | 530109 | `hosts_restore` | 52,478 | None |
| `9f9e34e8` | 530108 | `all` | 44,056 | None |
| `eba4cad4` | 530110 | `region_restore` | 42,639 | [A first floating address was not counted](../bugs/first-floating-address-is-not-counted.md) |
| `4c89bc01` | 530111 | `regions` | 41,854 | None, but busy cores excused [healthy sites being named](../bugs/dead-region-named-healthy-sites.md) |

The false alarms came once lists from the directory's copy began to name silent regions. The checker took such a list for a partial one, and also stopped checking it for missing records.
It now ignores that header for those lists, and so judges them as it did in 0.7.0. A second model read that change, and found it as strict.

## Ten later runs

Another model that wrote none of the fixes ran seeds 930101 to 930110, on six cores of its own. It ran `all` twice, the new `clocks` three times, and `five`, a split index, `many_disks`, `resume` and dates that were decades behind.
The median of idle CPU was 36% to 58%, but 29% for the split index and 7% for the first run of `clocks`.

Seven held as they ran. Two held after changes to the checker, which [other models then read](loosened-checks.md). The run with dates decades behind had five 401s. The two that were read fit tokens that a slow node had signed, which look expired elsewhere.
Wrong clocks led to [a low bill](../bugs/slow-replica-lowers-a-bill.md) and [a revived credential](../bugs/expired-credential-works-at-a-slow-clock.md). The checker's earlier labs had three hosts a site, and so never had witnesses.
Real guests, images, pins, consoles, upgrades, packets and full disks were not judged.

## The final source

A third model that wrote none of the fixes ran commit `d5d53299` at `--pace .5`, three runs at a time, on six cores each. It changed nothing in the checker, and repeated no failed run. Every profile but `none` ran. The last rows are second runs, on new seeds, of profiles that had held on busy cores.

| Profile | Seed | Calls | Median idle | Verdict |
|---|---|---|---|---|
| `all --hosts 6` | 1040101 | 43,569 | 1% | Held |
| `site_restore` | 1040102 | 42,894 | 0% | Held |
| `region_restore` | 1040103 | 43,800 | 0% | Held |
| `homes --new-region 1` | 1040104 | 48,194 | 30% | **Failed:** [one needless 503](../bugs/site-leaves-during-a-port-request.md) |
| `cuts --hosts 6` | 1040105 | 43,616 | 30% | Held |
| `hosts_restore` | 1040106 | 50,067 | 32% | Held |
| `resume --hosts 6` | 1040107 | 49,773 | 36% | Held |
| `grey` | 1040108 | 49,658 | 48% | Held |
| `regions` | 1040109 | 46,830 | 46% | **Failed:** [one needless 503](../bugs/port-cannot-move-during-a-deletion.md) |
| `vouches --hosts 6` | 1040110 | 46,369 | 39% | Held |
| `replacements` | 1040111 | 47,593 | 41% | Held |
| `full_disks` | 1040112 | 50,070 | 45% | **Failed:** [225 false alarms](../bugs/checker-replays-a-hosts-record.md) |
| `five --replicas 5` | 1040113 | 49,235 | 25% | **Failed:** [one report billed 25 ms too long](../bugs/report-bills-past-a-delete.md) |
| `index --regions 3 --split-index` | 1040114 | 43,984 | 21% | Held |
| `clocks` | 1040115 | 53,834 | 27% | Held |
| `many_disks` | 1040116 | 46,049 | 42% | Held |
| `disks --hosts 6` | 1040117 | 48,434 | 39% | Held |
| `hosts` | 1040118 | 53,514 | 43% | **Failed:** [2 false alarms](../bugs/checker-misses-a-failed-boots-port.md) |
| `minority --hosts 6` | 1040119 | 49,846 | 36% | Held |
| `care` | 1040120 | 47,381 | 28% | **Failed:** [9 refusals with no excuse](../bugs/rotations-and-hand-overs-refuse-calls.md) |
| `leaders` | 1040121 | 48,644 | 38% | Held |
| `busy` | 1040122 | 50,761 | 31% | **Failed:** [5 alarms that appear false](../bugs/checker-misses-a-lists-silent-sites.md) |
| `all --hosts 6` | 1040123 | 47,818 | 37% | Held |
| `site_restore` | 1040124 | 51,621 | 40% | Held |

No run lost data. Four failures are Skerry's, and three appear to be the checker's. No fix of them is in these runs.
Other tests were still on the cores during the first three runs, which therefore say nothing about time or needless refusals. They also shared the cores for part of the next three, and small labs that repeated the finds ran beside some later ones.

The reports' notes hold these:

- Reads of a quota's use named the sites where a silent region's nodes stand, as the reference says that they do.
- Lists lacked an old server of a site that they named, which is a known issue.
- In most runs, a few requests that raced for one port got 503, "could not leave". On busy cores, two new ports got the known 503 that blames a healthy site.
- In `busy`, one batch was smaller than its quota allowed, during a cut. Two 503s, there and in `vouches`, named a region that had its majority. These were not traced.
- In `hosts`, guests ran twice while their fenced host still ran, which is allowed.
- **Not explained:** in `replacements`, two polls at one healthy site got 503 after 6 s. A cut had just taken one region's majority, but the other region's index nodes were up. The checker only notes such a refusal.

**Judged:** the brief's five promises, and its races for a quota and for a host's last room, at six or seven sites. So were keyed launches, polls, reserves of quota, the API's view of networks and ports, the end of access, server sets, usage, restores, new homes, and the 10 s and 1 s bounds.

**Not judged:**

- The brief's scale: 300 sites, 2,000 launches a second, 50 sites racing for a quota, hundreds of schedulers, and the round trips of a listing or any other row of the table of waits.
- Real guests, packets and firewall rules, a move's disk, dedicated CPUs and devices, and serial consoles.
- Images' data, snapshots and staging; trusts, roles, HTTPS and stolen keys.
- Upgrades and stored formats, enrolment, spares, retired sites, and fencing through a BMC.
- Placement by `near` or aggregate, reserves of room, fair shares under a flood, and limits of size.
- Stock clients, the web console, metrics, the audit trail and the guide.
- A power cut that loses unsynced writes, a majority of disks that go back, corrupt disks, and cuts of over a minute.
- The whole history of a server whose site was restored or whose hosts were worked on, and quotas after a site's restore.

## Summary of the runs

[`verification/record`](../../verification/record/README.md) judged 24 runs of 0.8.0 at commit `d5d53299`, in every profile of faults, with 1.2 million calls to six or seven sites. None lost data, and 17 held. **Seven failed.**
Two each had one needless 503 of a request with a port, and in one a usage report counted two servers for up to 25 ms past their deletes. In a fourth, nine calls got 503 or 504 during rotations and hand-overs. The other three appear to be bugs in the checker. The usage report and one of those 503s were fixed afterwards, and the record was not run again.
The cores' median idle share was at least 30% in 17 runs, and 21% to 28% in 4. In three it was about 0, so those say nothing about time. [The journal](check-of-0.8.0.md#the-final-source) has each run, earlier ones, and the promises that were not judged.

On a late build of 0.8.0, `verification/one_machine` ran three times with seed 744018377, sending up to 2 million calls to 40 sites under faults, on 32 cores that were about 15% idle. It lost nothing and gave no wrong answer.
**But each run failed, with 385, 7,025 and 1,034 violations** of the promises of service and time, and 5,862, 32,130 and 5,287 answers of 429 in all. Seeds 760080400 and 731552901 got no verdict, as a timeout of 470 s ended them.
[The journal](idle-cores-of-a-large-lab.md) sorts the calls. Runs of earlier builds had [605 to 311,220 violations](refuse-only-for-a-queue.md), the worst while their host took their cores away.

At 300 sites and the whole peak, three runs of 0.7.0 with faults and power losses lost nothing, and showed no wrong answer. [Each broke the promises of service and time](figures-of-0.8.0.md#the-whole-peak), the last in 0.25% of its calls.
