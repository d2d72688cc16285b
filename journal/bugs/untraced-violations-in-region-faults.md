# The outside check failed while regions failed

**Found by** a model, running `verification/record` at `--pace .5` on `85c13507`. Those records were not kept, and only the first 200 characters of each verdict were.
So we matched the kinds of violation to causes, and cannot match each case, or know what the verdicts' lost ends held.

| Profile and seed | Violation | Cause |
|---|---|---|
| `regions`, 392100 | A list lacked a security group, and a read showed a deleted subnet. | [A connected site showed an old plan](connected-site-showed-an-old-plan.md). |
| The same | A free name of a user got 409. | [The check of names ignored endings](free-name-got-409.md). |
| Both seeds, run again | A healthy site was named 17 and 5 times, and nothing else failed. | [Lists of ports named every site](port-lists-named-healthy-sites.md). |
| `homes`, 78168 | A healthy site was named 121 times, and 15 polls got 503. | Probably the checker, as below. |
| `all`, 537442 | A healthy site was named once. | It was not run again. A list of ports would explain it. |

## The checker counted a retired region's index

Such answers are excused while every index node is out of reach. The checker took a retired region's index nodes for running ones, so it never gave that excuse after a retirement.
We re-homed one of two regions, and then cut off one of the other's index nodes and killed the second. That gave 155 named sites and 22 refused polls, and none once retired nodes were left out of the count.

**After the three fixes,** `regions` held on seed 501118 (50,561 calls), and `homes` on 303440 (42,957), with the checker unchanged. Each had five cores, of which a median of 26% and 14% was idle.

## A second model's runs

It read the change to the checker, and ran the first two seeds before the fixes. On 392100 a read showed a deleted rule, a deleted user's name got 409, and healthy sites were named 28 times.
On 78168 three lists of ports named healthy sites. Neither run showed a loss. After the fixes, `regions` held at `--pace .45` on seed 761336 (50,203 calls).

A connected site now refuses to show an old plan, but [still lacks the change](plans-are-not-passed-on.md).
