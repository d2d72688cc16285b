# The outside check fails while regions fail

**Found by** a model, running `verification/record` at `--pace .5` on `85c13507`, with eight cores for each of four runs. **It is open,** and has no test.

**How it showed.**

| Profile | Seed | Calls | Verdict |
|---|---|---|---|
| `regions` | 392100 | 51,793 | A list lacked a security group, a read showed a deleted subnet, and a free name of a user got 409, once each. There were further violations. |
| `homes` | 78168 | 45,338 | A healthy site was named 121 times, and 15 polls got 503 with no excuse. There may have been more. |
| `all` | 537442 | 45,608 | A healthy site was named once. |
| `hosts_restore` | 531276 | 53,964 | It held. |

The records were not kept, and only the first 200 characters of each verdict were. So a loss is not ruled out in the first two runs.

**Cause.** Not traced, and we do not know whether 0.7.0 does the same. The two reads may be [a site's old copy while its region is down](../design/keepers-pass-changes-on.md).
Reads that rest on a silent region [name the sites that house it](dead-region-named-healthy-sites.md), which may explain some of the named sites.

**Next.** Run `regions` and `homes` on idle cores, with both releases, and keep the records.
