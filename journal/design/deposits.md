# A region deposits what it gives out with five sites

**Partly superseded.** Copies are now signed, and three trustees store each change, because [one may be stolen](../bugs/stolen-trustee-forges-its-copy.md).
A trustee no longer drops its copy, and no change skips a copy that is still filling: see [salvage](salvage.md).

**Decision.** A region's ledgers, key claims and affinity pins are copied to five sites, its *trustees*. Nothing that rests on one of those rows leaves the
region until two trustees have stored it. After a joint reboot, a vouch or a restore, the region takes the rows back from any four trustees, and goes
on as it would after a change of leader (`recovery/deposits/`).

**Result.** One cut site or one lost region no longer stops such a region's quota, keys or pins, and disks that all went back still give nothing out twice.
A mint, a claim or a pin costs one more round trip. A payment between sites, and a launch with rights in hand, cost what they did.

## The problem

[Doubt counts as loss](doubt-counts-as-loss.md), and a region that had lost writes asked every site what it held. In a large fleet one site is always cut, so
[a reboot stopped the region's projects](../bugs/rebooted-region-waits-for-a-cut-site.md) for as long as any cut lasted.

## What to store

Only the last option was built. The others were given up on the arguments here.

| Option | Why not |
|---|---|
| A mark: the revision that the region has reached. A rebooted region that is at or past it goes on with no new epoch. | It does nothing for a restore, and it is unsound unless every answer waits for the mark. A site may have copied a project's unconfirmed deletion and dropped its totals, and the old ledger would pay them again. If directory changes waited too, the operator could not repair the very sites that they wait for. |
| An upper bound on what each ledger has out. Silent sites' rights count as spent. | The recount stays open while a site is cut. Until it ends, a limit below use cannot be confirmed, a project that was over its limit goes on burning, and payments that crossed the new era stay lost. |
| **The rows themselves** | |

With the rows, the quota protocol needs no new state. What the trustees lack had sent no note, so going back to their copy looks like a few lost messages.
A reboot still begins an epoch, since that is what makes the directory log everything again. The epoch has only become cheap. Ledgers that came from the trustees
pay while the directory is still being taken back, so a limit is now confirmed only once the trustees have it too.

My first plan began a new era in every ledger that was taken back, because of those dropped totals. It is simpler for a site to keep a deleted project's
totals until the region says that no copy of the ledger is left (`quota/forgetting.py`).

## Which sites, and how many

- **Not those where the region's nodes stand,** if there are others. The likeliest cause of a joint reboot is their power cut, and their disks may have gone back with the region's.
  For that reason a trustee drops its copy after its own blackout, vouch or restore, and gets a new one within about 20 s.
- **One from each of the nearest regions in turn,** so that an area's power cut takes few. The price, from five regions on, is that a region which is cut off with only its own sites gives nothing out.
- **Two of five store, and four show,** rather than majorities. Mints are frequent and losses rare, so a mint waits for the quickest two, and goes on with three trustees cut.
  A restore can spare only one, so the leader replaces a silent trustee at its next review.
- **Sites, and not regions.** A site commits on its LAN, and a fleet of one region has sites.

## Finding the trustees

A backup may predate the present trustees, and so may the fleet map on a disk that went back. So each copy names its own set, and any four copies that name one set are
believed. That is sound only if no two sets ever have four copies. The leader therefore tells two of the old set that it has ended, before any copy names the new one.
For those few round trips no set has enough, and a loss just then falls back on asking every site.

A copy is always one exact state of the region. A whole new copy is filled beside the old one, because a ledger is useless without its accounts, and power often fails twice.
Asking a trustee also fences the earlier epoch, so a region that still runs can make nothing count. A lost region's heir [does the same](moving-homes.md).

## What stayed

Asking every site is still there, for when the copies are lost: after a power cut of the whole fleet, or before an upgrade from 0.6.0 has ended. Every disk in reach may then
have gone back, and only the silent site could say so. Its 9 s of quiet are now counted from when the replica learnt of the loss, and not from its election.

The directory's own search still waits for every other region, so changes of projects and limits do. It also waited out a 3 s call to the cut site, which made a real lab refuse one
change of a limit after its region was back. Its first round now ends 1.25 s after the latest answer.

## Checks, and what they found

`verification/recovery/deposits.pml` checks the copies, with deposed leaders, a region that runs on after its restore, a trustee's blackout and changes of the set. Each of five rules breaks it
when taken away. `verification/escrow` takes the real ledger back at any moment of a recount. Three seeds in ten of the simulator lose the copies, so that the fallback stays tested.

Sites had the fault in their blackout flag that regions had had: a replica that kept its power and was behind did not know of the blackout, and nor did a site's only replica.
It would have vouched for an old copy. The blackout now spreads with the incarnations, which also makes such a site ask its hosts and its region whether it went back.

| Round trips in `tests/waits` | Before | After |
|---|---|---|
| A launch with a key and no site, or an affinity group's first | 1 | 2 |
| A project's first launch | 2 | 3 |
| The recount after a retirement | at most 12 | 15 to 18 on four seeds |
