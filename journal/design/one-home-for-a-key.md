# A key with no site has one deciding home

**Decision.** Only the project's region decides whether a keyed launch that names no site is new. A site that cannot ask it refuses,
and says to name a zone. A region that went back takes no claim until every site has listed its keys. No known history now makes a
twin, and the untold keys, the notes and the asking of neighbours are gone.

## The problem

0.6.0 tried to launch anyway. A cut site noted the key as untold and claimed it later. While the region was silent, a site asked its
four nearest neighbours. Each claim was also noted at a second site, so that a restored region could do without a silent one. Each
of these narrowed the fault, and two tests still made two servers from one key: a copy on each side of a cut, and a repeat after a
restore while the launch's site and its note's were both silent.

## Options

| Option | Twins | Cost |
|---|---|---|
| Launch when in doubt, and narrow the doubt (0.6.0) | In both tests | A second WAN write for each such launch, and three mechanisms |
| Copy each claim to most of the region's sites before the launch, so that a restore need not hear all | Only across a cut | Another round trip in every such launch |
| Hash the key to a site | None | The server no longer lands near its caller, and any one cut site refuses some keys for everybody |
| **Refuse when in doubt** | None | 503 at a cut site, and after a region's restore until each site has answered |

No design answers on both sides of a cut. The cut site sees the same request whether or not a copy entered elsewhere, so it either
refuses every new key or accepts some repeat. A caller who names a zone has chosen the key's home, and loses nothing.

## What had to stay

A site of 0.6.0 may hold untold keys when it is upgraded. Dropping them would let a repeat through another site make a twin for as long as
the server lives. `compute/idempotency/untold_keys.py` claims them, and nothing writes new ones.

A restored site learns keys back from its hosts. So until they have reported, it does not say that a key never landed there, neither to
a rival attempt nor to its region.
