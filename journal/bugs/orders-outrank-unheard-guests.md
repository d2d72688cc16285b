# After a restore, an order outranked a guest that the site had never seen

**Found by** a model, testing restores on real processes. Each case needs a host that is silent at the restore, and is fenced.

| How it showed | What had been ordered |
|---|---|
| The live disk was erased as its host returned, with nobody acting. | The backup's move confirmed itself. A tenant's confirmation or revert, and `remove-guest` of what the doctor called an older copy, did the same. |
| The only disk was stopped and called an older copy, and the server stayed in ERROR. | A `stop`, which failed as the server had no guest. |
| After an upgrade, the live guest lost its power, and the server went back to an evacuated disk. | An evacuation by 0.5.0 after its own restore, with numbers that the old guest had already passed. |

**Cause.** A restored site numbers its orders above every guest, so that none is taken for stale. Those numbers then also decided which copy
was the newest, and which a removal meant, though they said nothing of what any guest had obeyed.

**Fix.** When a host is first heard after a restore (`compute/restores/reconcile.py`):

- A removal that was ordered meanwhile is carried out only if the server was deleted, or evacuated from there since the restore.
- A guest that no claim accounts for becomes the server if that has no guest, or one that has obeyed less.
- A guest whose removal 0.5.0 ordered after a restore, or that has been set aside as it is, never becomes the server.

The timer confirms no move with an unheard end, and the doctor no longer guesses what such a host holds.

**Failed try.** Knowing such a removal by its number, which is above the restore's. A second restore is above that too, as seeds 162 and 337 of
`guests` showed, so the claim now records it. And the removal that a host's return revived passed for one of 0.5.0, which disowned a live disk there,
so it now keeps its age.

**Not taken.** Giving such a removal the backup's number. A step that fails at a fence overwrites that number. Refusing every
confirmation there would leave a server in VERIFY_RESIZE for as long as its old host is dead.

**Cost.** A copy that was rightly given up on such a host comes back stopped, and holds room and quota until `skerry host remove-guest`.

**Tests.** Those from `restore_without` on in `tests/compute/test_restored_guests.py`. The `guests` scenario had seldom restored while a moved server's host was off. It now
has a turn for that, and checks that no live disk is disowned.
