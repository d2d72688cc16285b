# A restored region forgot where keyed launches had gone

**Found by** a model, reading the code for writes that a region's restore loses. It showed in the simulator.

**How it showed.** A keyed launch named no site, and its project's region was then restored. A repeat through another site made a second server.

**Cause.** Only the region's claim leads a repeat to the first site. Claims are not in the directory, so nothing gave them back.

**Fix.** `compute/claim_recovery.py`. A site notes which of its keys named no site. A restored region outwaits the launches that are under way, asks every
site for those, and takes no claim until it has asked once. It goes on asking the silent.

At first it took a site of 0.5.0 to have no such keys, though a newer endpoint may have claimed one and sent it there. Such a site is now asked until it is
upgraded, and a key counts unless it is known to have named its site.

**What remains.** While the first site stays silent, a repeat elsewhere still makes a second server. To the others it looks like a new launch, so
they could only refuse every such launch, and one cut site would stop them all.

**Cost.** For about ten seconds after a region's restore, a keyed launch with no site is treated as if that region were unreachable. Each site then reads its keys once.

**Tests.** `tests/compute/test_restored_claims.py`. The last is expected to fail.
