# The outside check fails while regions fail

**Found by** a model, running `verification/record` at `--pace .5` on `85c13507`, with eight cores for each of four runs.

**How it showed.**

| Profile | Seed | Calls | Verdict |
|---|---|---|---|
| `regions` | 392100 | 51,793 | A list lacked a security group, a read showed a deleted subnet, and a free name of a user got 409, once each. There were further violations. |
| `homes` | 78168 | 45,338 | A healthy site was named 121 times, and 15 polls got 503 with no excuse. There may have been more. |
| `all` | 537442 | 45,608 | A healthy site was named once. |
| `hosts_restore` | 531276 | 53,964 | It held. |

The records were not kept, and only the first 200 characters of each verdict were. So a loss is not ruled out in the first two runs.

**Causes.** Later runs of those two seeds kept their records. A seed does not fix the timing, so they showed the same kinds of violation, but not the same cases. Neither showed a loss.

| Violation | Cause |
|---|---|
| A free name got 409 | [The check of a name ignored endings](free-name-got-409.md). |
| A read showed a deleted rule | [A connected site showed an old plan](connected-site-showed-an-old-plan.md). It now refuses, but [still lacks the change](plans-are-not-passed-on.md). |
| Healthy sites were named, 28 and 3 times | [A list of ports named every site while its region was silent](port-lists-named-healthy-sites.md). |
| In another run of `homes`, healthy sites were named and polls refused | The check was wrong: it counted a retired region's index nodes as running. One model corrected that, and another read the change. |

After those fixes, one run of `regions` at `--pace .45` held (seed 761336, 50,203 calls). The one named site in `all` was not traced.
