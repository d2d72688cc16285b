# A leader of 0.6.0 passed over sets, room and networks for good

**Fixed.** For the kinds of record that 0.6.0 does not know, a copy counts only as far as it was last whole (`directory/new_kinds.py`).

A node of 0.6.0 stores no record of a kind that it does not know, yet moves its copy past it. The upgrade counts as ended once most
of each group's nodes answer as new. So no long cut is needed: one node that was down for the upgrade can return and be elected. On a
lab with such a node, a set that was made meanwhile still had no server 90 s after that node's upgrade. A deleted set would have gone on
replacing its servers, and no `PUT` can reach one.

## Catching up

| Option | Outcome |
|---|---|
| Add the kinds to those that `passed_over.py` fetches at each election. | Not built. That sends every record in one reply, and knows no deletions. A set can have 32 KiB. |
| Store how far each log has been checked, and read it again from there. | Not built. Elections are rare, so each would fetch most records whole. |
| List the versions in pages, and fetch those that differ. | Chosen (`directory/rereading.py`). |

A new leader does this only if its copy is not whole. The module can go once 0.6.0 may no longer run beside the current release.

## A region's restore

A restored region takes its log back from the site that is furthest, and dropped every set that this site had passed over.

**The first fix** told such a site by its horizon, which 0.6.0 does not raise. Among equals that site was asked last, and its lack of a set
deleted none. This left three holes. The site could be ahead of all others. It still counted as a copy when a set was confirmed. And a
new leader's first batch raised the horizon before the passed-over records had been read again.

**The rule now.** A copy's position also stores where it stood when it was last whole. A new leader moves both together. A leader of 0.6.0
moves only the position, so the two part without its help, and they meet again only once the records have been read again.

- A site confirms no log that has an unconfirmed record of a new kind past that mark. Ticks are excepted, or an old leader would block every change.
- A restore reads regions and whole sites first. Once enough groups have answered, it merges the new kinds from each site that is still
  ahead. The latest version wins, and a site's lack of a record deletes it only up to that site's mark. Then it reads the other kinds.
- A region whose copy is not whole tells no site which records survive a trim.

This replaced the horizon's test, the separate restore of ticks and the quota class, and the separate rule for confirming that class.
That rule had a hole too: it trusted any upgraded node's answer, though the site's leader might be old.

| Rejected, and not built | Why |
|---|---|
| Merge by version alone, with no mark. | A late site would bring back room whose deletion was confirmed. |
| A site that is not whole confirms nothing. | In a fleet of one region, every change would get 504 in mid-upgrade. |
| Merge after reading the furthest site. | The region would have to store how far it was whole, in case its leader changed in between. |
| Deposit these kinds with the trustees. | Each record would have two copies to reconcile, and the hole would return with the loss of those copies. |

**Cost.** With no other region, and old leaders at most of the sites where the region's nodes stand, a change of a set gets 504. So does each later
change, as a log is confirmed in order. All take effect. No machine but the region's has that set, so a 201 would be untrue.

**An old node could still speak for its site.** Only an upgraded node can say how far a copy is whole, but any node could then send the
copy. One of 0.6.0 listed only the kinds that it knew, so the region dropped all the others, even those in its backup. It did not have to
lead, as a slow answer sends the call to another node. The tests had missed this because they imitated only an old leader's writes. A site now
sends its copy under a name that 0.6.0 lacks, so the call passes over such a node. Rejecting its answer at the region was not built, as the
next call would go to the same node.

**Data from before the mark.** No release has stored these kinds without it, but builds up to `b1fd8ea6` did. Such a copy counts as never
whole, until its site is upgraded and hears from a region. If the only region is lost first, a restore loses nothing, but keeps
room that was freed since the backup. A set's deletion is itself a record, and holds.

**A wrong guess.** The test that was expected to fail asked for a set to survive when its only site had stored nothing and its region's
disks were wiped. Nothing can do that. The fault there was the 201, and `tests/compute/sets/test_upgrade.py` now says so.
