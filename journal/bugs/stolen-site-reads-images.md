# A stolen site reads the images of projects that never used it

**Found by** a model, reading the list of limits. 0.7.0 has it too.

**Cause.** Every site's copy of the directory names each image's file, and a keeper served `images.read_own` to any site's node. An evacuation needs the image long after the launch's token has ended.

**Designs that were weighed.**

| A keeper would ask for | Why that alone will not do |
|---|---|
| A grant, which the region records on a member's token | A project's first launch or download at a site would need its region. A first launch is promised to work while that region is lost. |
| The launch's token, which the site stores for good | An old token stops proving anything once its user's password changes, and the evacuation would fail. |
| A live token that the site has in memory | The leader's death between a launch and its fetch would fail the boot, and an evacuation by the site itself has no token. |

**Fix.** It takes the first two, each where the other fails. A private image's record lists the sites that its region has admitted (`Image.readers`), and a node gives blocks only to those, to keepers and to staging sites (`images/readers.py`).
The region admits a site on a token, on a server set of the project that names it, or on the operator's word. A launch or rebuild stores its token, sealed, in its own transaction, and the leader hands it in until the region answers (`images/vouchers.py`).
Meanwhile a keeper takes the same evidence itself. It is shown a token only if the region does not answer or every copy has refused, as [a keeper may be stolen too](stolen-keeper-draws-tokens.md).

A member's token counts after it has expired or been revoked, since a job may log out just after its launch, and a region may be lost for days. What counts is the user's own signature on the login, which no site can make.
An admin's token opens other projects' images only while it is good.

**What a stolen site can still read.**

- The images that it keeps or stages, was asked to keep, or was admitted to. An admission is never taken back.
- Every image of a project that has a set there, or of which it has been shown any member's or reader's token, until that user's password, credential or role ends. While it holds a good token of an admin, every image.
- Until 0.9.0, images that got their data before the fleet ran 0.8.0, or were ever public or community. Their region now asks every site whether it has a server of them (`images/closing.py`), eight at a time. A silent site stays a reader until it answers, and one that was stolen by then can lie. The listing index could have answered for all sites, but it lags, and knows nothing of rebuilds or of hosts' staged images.
- A former copy of an image whose keepers have all been retired, as any site may then become its keeper.

**Cost.** A site's first use of a private image is one change of its record, which every site copies. That launch seals a token and is not prepared by a worker, but waits for nothing. The first block takes up to three more round trips, and up to 3 s more while the region is lost.
Whoever has a site's log and a node's token key can read those launches' tokens.

A first fetch now fails in four cases. The user's password, credential or role ended before any region or keeper had seen the token. An admin uses another project's image with a token that only one site signed, or that ended before that.
`skerry image stage` runs while the image's region is down. Or a fake host's server is evacuated whose image was only a name at its launch.

A later fetch fails if [a restore made the region forget the site](restored-region-forgets-an-images-readers.md).

**Tests.** `tests/images/test_stolen_site.py`.
