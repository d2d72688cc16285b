# A site that had missed a change denied it with 404

**Fixed.** A 404 over anything in the directory's copy now needs the word of the record's home (`Copy.without_false_404`).

In a recorded run (seed 5100), a project's edit was confirmed 0.13 s before the only region died, and a healthy site showed the old text 11 s later.
That stale read is [still open](#open-a-site-holds-the-change-and-does-not-show-it). It also raised the question of what else a site says about changes that it has missed.
In the simulator, a site was cut during each kind of change, and healed once its region was dead.

| What it missed | Its answer then | Now |
|---|---|---|
| A new image, key pair or network | 503 | The same |
| An image made public, a flavor given to the project, a flavor made again under its old id | **404** | 503 |
| An extra spec, or a second role | **404** | 503, as for an image's metadata item or staging, and a project's tag |
| A new limit | The old one, with the region's sites named as unavailable | The same |
| Any other edit | The old record, with no age | The same |

**Cause.** A look-up asked the home only if the copy lacked the whole record. One that was there, but hidden or without the wanted part, was denied from the copy.
The fix costs a round trip to the region for each such 404. It also stops a cut site from telling another project's image from one that does not exist.

## Whether every change should wait as an ending of access does

The reference promised every change within 5 s at every connected site. If its home loses every node before the feed has run, only a few sites have it, and sites pass nothing on.
Making every change wait for another region, or else for every site, is one line. At 10 sites, it broke 73 rows of the table of waits. In a fleet of one region, each new key pair would call every site, and the first after a cut would take 2 s more.
So it was not kept, and the reference now says that such a site shows the old record until a region that has the change runs. Taking an image or a flavor away from a project is such a change too.

## Open: a site holds the change, and does not show it

Edits of projects now [reach every site first](revocation-stayed-at-its-homes-sites.md), and the first guess was that this had mended the stale read. It had not.
A site [shows a change](../design/shown-once-confirmed.md) only once the home's feed says that it is confirmed, and the home may die before that. In the simulator all six sites held the new text, and two showed the old.

A site whose region is silent could find that out itself, by asking the sites where the home's nodes stand how far they have copied. That was not built. It must not take a restored home's positions for the old ones.

**Test.** `tests/directory/test_missed_changes.py`, whose last test is expected to fail.
