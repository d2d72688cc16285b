# A search found a name free on the word of processes that had restarted

*What each node kept and watched here is superseded by [kept rows in the store](../design/kept-rows-in-the-store.md).*

**Found by** a model, reading the code. The simulator showed each case.

**How it showed.** `?name=web` gave 200 and no server, after the same site had listed `web`.

**Cause.** [Old rows prove absence](name-free-by-old-rows.md) unless somebody knows of later ones. A process that had restarted knew of none, and that was taken as its word.

| Case | Fix |
|---|---|
| A node was frozen or unplugged while its site listed `web`. The site was cut, and the node's neighbours restarted before it could ask them. | Each node knows since when no contact can have gone unnoticed. That moves up to the present when it starts, stalls or hears too few of its site. It moves back to a neighbour's, or to the latest start if every node answers (`listing/contact.py`). |
| The site's index node had lost its uplink, and all of the site's nodes restarted in a cut. | The same. |
| An index node was frozen while a site launched and was cut. The peer that knew better died, and the third witness restarted. | A witness counts for a site only once an index that does not doubt that site has told it, or every index that stands elsewhere has (`listing/reach.py`). |

| option | why not |
|---|---|
| A witness counts only if it has listened since the copy's time | After an upgrade or a new witness, a site that stays cut would stop every empty search until it healed. |
| Keep either on disk | A disk can go back, and the last seconds would be missing all the same. |

The first fix let the two nodes of a minority of five hand the old time back to each other, as a model found on real processes. A node that hears too few now takes no neighbour's.

Contact that only a minority of a site had, while parted from the rest, was still lost if those nodes ended. Now a node with no leader in sight saves a mark before it gives a page
that another site has answered (`listing/alone.py`). A process that finds the mark counts its own start as contact, and its neighbours learn that as they learn any other.
The mark holds no time, as no clock spans a reboot, and goes after 12 s with a leader.

**What cannot be fixed.** While that node stays dead or parted, or if it returns without its disk's last writes, the rest see just what they see when a node dies in a plain cut.
To refuse then would stop a cut site's empty searches at the loss of any one node. Their answer is true of the time when they lost contact, as at any cut site.
The only other way is that a node without its majority lists nothing, and a site that has lost two nodes would then not even show the rest of the fleet.

**Limit.** Beside an index node of 0.5.0, which tells the witnesses nothing, any majority of them counts.

**Cost.** For the rest of a cut, a site's node refuses empty searches if it was apart from most of its site and one of those has restarted or died, unless another watched throughout.
An index node that was away refuses them during some site's cut if most witnesses have restarted, no peer is sure, and one is out of reach.
A node with no leader waits for one write to its disk before its first such page, and refuses if that fails. If it restarts in a cut with the mark still there, its site refuses empty searches until the heal.

**Tests.** `tests/listing/test_forgotten_contact.py`. The one of a dead parted node in `tests/listing/test_open_bugs.py` is expected to fail.
