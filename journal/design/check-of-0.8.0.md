# Checking 0.8.0 from outside

**Decision.** The outside check now lives in [`verification/record`](../../verification/record/README.md). A model that wrote none of the fixes ran it.

**Result.** Eleven runs found no loss, and one wrong answer that is still open. Their cores were at most 6% idle, so none judged time or needless refusals.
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
