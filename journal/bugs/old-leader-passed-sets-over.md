# A leader of 0.6.0 passed over sets, room and networks for good

**Fixed, but for one case of a region's restore.**

A node of 0.6.0 stores no record of a kind that it does not know, yet moves its copy past it. The upgrade counts as ended once most
of each group's nodes answer as new. So no long cut is needed: one node that was down for the upgrade can return and be elected. On a
lab with such a node, a set that was made meanwhile still had no server 90 s after that node's upgrade. A deleted set would have gone on
replacing its servers, and no `PUT` can reach one.

## Catching up

| Option | Outcome |
|---|---|
| Add the kinds to those that `passed_over.py` fetches at each election. | Not built. That sends every record in one reply, and knows no deletions. A set can have 32 KiB. |
| Store how far each log has been checked, and read it again from there. | Not built. Elections are rare, so each would fetch most records whole. |
| List the versions in pages, and fetch those that differ. | Chosen (`directory/rereading.py`). It stores nothing of its own. |

Each election now costs a row of a few dozen bytes for every such record in the fleet, in the background. That was not measured on a large
fleet. The module can go once 0.6.0 may no longer run beside the current release.

## A region's restore

A restored region takes its log back from the site that is furthest, and dropped every set that this site had passed over, even one
that was in the backup. A copy that 0.6.0 advanced last can be told by its horizon, which that release does not raise. Among equals
such a site is now asked last, and its lack of these records deletes none.

**Still open.** If that site is ahead of every other, and no other region has the log, then those records that are newer than the backup are
lost. A lost set's servers stay. The region would have to merge these kinds from every site, and not count such a site as a copy
when it confirms them. `tests/compute/sets/test_upgrade.py` has the test that is expected to fail.
