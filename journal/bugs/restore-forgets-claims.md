# A restored region forgot where keyed launches had gone

**Partly superseded** by [a key with no site has one deciding home](../design/one-home-for-a-key.md).

**Found by** a model, reading the code for writes that a region's restore loses. It showed in the simulator.

**How it showed.** A keyed launch named no site, and its project's region was then restored. A repeat through another site made a second server.

**Cause.** Only the region's claim leads a repeat to the first site. Claims are not in the directory, so nothing gave them back.

**Fix.** `compute/idempotency/claim_recovery.py`. A site notes which of its keys named no site. A restored region outwaits the launches that are under way, asks every
site for those, and takes no claim until it has asked once. It goes on asking the silent.

At first it took a site of 0.5.0 to have no such keys, though a newer endpoint may have claimed one and sent it there. Such a site is now asked until it is
upgraded, and a key counts unless it is known to have named its site.

That left a twin while the first site stayed silent, since to the others its repeat looked like a new launch. So each claim is now also noted at a second site: the entry site, or else the nearest
that answers. No launch waits for that. A restored region makes claims from the notes that lead to silent sites, and what a site itself says later replaces them.

**What remains.** A twin needs the restore, and the silence of both the launch's site and the one with its note, or a note that was never stored. The rest of the fleet then holds the same
bytes as if the launch had never been made. More notes would raise the number of sites that must be silent, but only refusing every such launch while they are would close it.

**Cost.** For about ten seconds after a region's restore, a keyed launch with no site is treated as if that region were unreachable. Each site then reads its keys once. A keyed launch with no site costs a second site one commit, and a small row for as long as its key lasts.

**Tests.** `tests/compute/test_restored_claims.py`. The last is expected to fail.
