# A directory change is confirmed only once a restore is sure to find it

**Decision.** A change is confirmed when half of the sites that house its region's nodes hold it, or one other region does. A restore
hears more than half of those sites and every other region, so it meets a holder. Taking changes back from late sites then guards
nothing that was confirmed, and it is deleted: `stragglers.py`, `set_aside.py`, `stamps.py`, `merging.py` and `group take-back`.

## The problem

0.6.0 confirmed a change once its region and the entry site had it. If the region then lost its disks while that site was silent, the
restored region logged in a user whose deletion it had confirmed. The change came back when the site did, merged field by field under
whatever had been done since. That merge took 625 lines and a `sets` argument through every edit, and had several bugs of its own in this
journal. It could never close the hole, which lasts for as long as the site is away.

## Options

| Option | A confirmed change can be missing | Cost |
|---|---|---|
| Take late sites' changes back (0.6.0) | Until that site returns | The merge |
| A restore waits for every site | No | One cut site stops the region's directory after every restore or vouch |
| Confirm at another region only | No | A fleet of one region has none, and in a fleet of two, either stops the other |
| Confirm at *most* housing sites, and restore with half | No | With two sites, one cut stops every change |
| **Confirm at *half* of them or another region, and restore with most** | No | With two sites, a restore waits for both |

A prototype polled each holder's position ten times a second, and waited for the ordinary feed, which pauses 0.4 s after a batch. It
also asked all other regions at once. The entry site now tells each housing site to catch up, which shares one round among all waiting
changes. It turns to the regions only after a second, since two regions can be lost together and their sites are then the only holders.

## Was the merge only for unconfirmed changes?

Not as the rule was first written. Checking the claim found five cases in which the two sets did not meet.

| Case | What was done |
|---|---|
| A site that the operator gave up dropped out of the count, so its fellow holder was not awaited | It counts as unheard |
| A housing site was itself restored, and answered with an old copy | It counts as unheard until it has caught up |
| The region's nodes were moved to other sites before the restore, as they are when their site has burnt | The fleet map keeps each former set of sites, and the restore needs most of each |
| An endpoint of 0.6.0 confirmed the change | A region's first tick of counted time says that no such endpoint is left. A restore that finds no tick in its log waits for every site |
| 0.6.0 had restored the region, and still awaited a site at the upgrade | The upgrade is refused until 0.6.0 has finished. Keeping the merge as a migration would have kept all 625 lines |

A holder's copy proves nothing if the region was restored between the change and the copy, as a restored region logs everything again.
So the entry site asks the region afterwards. If there was a restore, it confirms only if the record still shows the change.

## Refusals wait too

With two of a region's three sites down, a revocation and a credential's deletion got 504 and then 404, and three creates got 504 and then 409.
A caller takes those for success. Only deletions that went through the home had waited. Now the editor holds back every 404 and 409 of a change
until the log of the home that it rests on is copied, and answers 503 otherwise. The other option was to hide a change until it is copied, which
would leave a leaked token working for longer.

## A restore that 0.6.0 left open

The upgrade's refusal read only the region's own record of whom it awaited, and ignored one from before its latest loss. So a second restore, or a
joint reboot during an upgrade by hand, dropped the awaited site's confirmed changes with no word. The sites hold copies of that record, and a region
with no tick hears all of them anyway. It now goes by the latest copy, and stays shut until the operator gives those sites up.

## What remains

- Changes of the fleet map, and the first admin, wait for no site, as they must work before any site runs. The map's master copy is the operator's.
- Reads and 401s gave an unconfirmed change away, until [sites kept what it had replaced](shown-once-confirmed.md).
- If the region and all of a change's holders lose their disks, it is lost. Nothing that is left can tell that it was made.
