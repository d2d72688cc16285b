# A site that had missed a change denied it with 404

**Fixed.** A 404 over anything in the directory's copy now needs the word of the record's home (`Copy.without_false_404`).

In a recorded run (seed 5100), a project's edit was confirmed 0.13 s before the only region died, and a healthy site showed the old text 11 s later.
That stale read is [fixed too](#a-site-held-the-change-and-did-not-show-it), as is [one like it](#a-site-never-got-the-change). It also raised the question of what else a site says about changes that it has missed.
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

## A site never got the change

The reference promised every change within 5 s at every connected site. If its home loses every node before the feed has run, only a few sites have it, and sites passed nothing on.
Making every change wait for another region, or else for every site, is one line. At 10 sites, it broke 73 rows of the table of waits. In a fleet of one region, each new key pair would call every site, and the first after a cut would take 2 s more.
So it was not kept. The sites that confirm a change now [pass it on](../design/keepers-pass-changes-on.md).

## A site held the change, and did not show it

Edits of projects now [reach every site first](revocation-stayed-at-its-homes-sites.md), and the first guess was that this had mended the stale read. It had not.
A site [shows a change](../design/shown-once-confirmed.md) only once the home's feed says that it is confirmed, and the home may die before that. In the simulator all six sites held the new text, and two showed the old.

A site whose confirmed position has stood still for 1.25 s now asks how far the log is copied, and counts as the home would (`directory/confirming.py`).
It takes half of the sites where the home's nodes stand, or one other region. No request waits for that, and a cut site serves as before.
In a lab of six sites, one of them retired, the region was killed straight after an edit. In three runs the last site showed the edit after 2.2 to 2.3 s.

| Option | Verdict |
|---|---|
| Refuse reads while a change is in doubt | A cut just after an edit would stop that site's reads until the heal. |
| The home tells every site before it answers | Not built. It adds a round of calls to each such edit. |
| Compare the other groups' positions alone | A restored log is past everything that it lost, so the site would show an undone change. A test fails for it. |
| The same, but a group says nothing if it has seen a restore or a trim past the asker | **Chosen.** |

If too few of those groups answer, the site cannot tell that from its own cut, and shows the old record.

The test of missed changes healed its cut at once, so in 9 of 11 cases the region's last batch still arrived, and the 503 came from the missing confirmation.
It now also runs with a long cut, and checks that the site lacks the change unless it reaches a keeper.

**Tests.** `tests/directory/test_missed_changes.py` and `tests/operations/test_unconfirmed_changes.py`.
