# A large fleet's index is split by project

*Superseded by [whole copies](whole-copies.md). A fleet that was split stays so.*

**Decision.** Past 500 sites, the index is split into three parts by a hash of the project. Each part is a whole listing system, with its own regions, collectors, peers and notices.

**Result.** With a million servers, an index node's rows, work, messages and bytes are within their targets at 1,000 and 5,000 sites. Region nodes' links were over their target, and the split
adds to them. [The manual](figures-of-0.8.0.md#a-larger-fleet) has today's figures.

## The problem

[The scale check](flat-costs.md) showed that every index node held every row and took every change. Its work was 1.8 times that of a fleet of 300 sites at 1,000, and 4.1 times at 5,000.

## What each change gained

These are an index node's costs, from one run each. Lines and bytes are in thousands, and all but rows and links are for a second.

| | sites | rows | lines | messages | bytes | links |
|---|---|---|---|---|---|---|
| Whole copies | 300 | 392,000 | 335 | 432 | 703 | 149 |
| Whole copies | 1,000 | 994,000 | 620 | 559 | 854 | 289 |
| Split | 1,000 | 367,000 | 406 | 417 | 412 | 349 |
| Whole copies | 5,000 | 999,000 | 1,388 | 1,272 | 1,186 | 411 |
| Split | 5,000 | 372,000 | 1,075 | 838 | 884 | 828 |
| Split, with quiet sites dated in bulk, and saved sites taken in turn | 5,000 | the same | 598 | the same | the same | the same |

The split alone did little for work at 5,000 sites, as nine updates in ten there only move a watermark, and every part needs those. Of the last step, about 40,000 lines came from the archive,
which had looked at every site to choose one. A site pays for feeding three parts: its nodes' messages rose from 13 a second to 16. Later changes, probably the wider spread of quota rights, made that 14.3 and 17.6, which only just meets the target at 1,000 sites.

## The options

Only the chosen ones were built. The others were rejected by argument.

| question | chosen | rejected |
|---|---|---|
| Who divides a site's changes? | The site, which feeds a collector in each part. | One collector could divide them, but would then push to three times the peers. |
| How many parts? | Three, which holds a million servers in the memory that 400,000 took. | A number that grows needs rows to move between nodes. |
| How is a running index split? | Each node drops the other parts in slices. What is left has the same revisions, ages and arrivals, so polls go on. | A rebuild is a restart of every index node at once, which loses silent sites' last rows. |
| Where does the map say so? | A new region's entry gives the parts of the older regions too. | A field in each region's own entry would arrive region by region. A rule from the fleet's size would split a fleet of 0.6.0 during its upgrade. |
| How does an admin list every project? | The endpoint makes a whole page for each part, and merges those. | Merging the indexes' answers would show one part's rows as `UNKNOWN` because another part named their site, and no later poll would list them again. |

A node that has missed the split must not answer polls for a part that no longer gives it notices. So it is given them, or marked as untold, until it takes one with the new map's digest.
Sites that know of the split also refuse to feed it. This is argued and tested, but not model-checked.

## Links are still missed

Every node of a site links to the two nearest index nodes of each part, and to one relay in each of 50 regions. More index regions also leave fewer nodes to relay, so a relay has 1,894 links at
1,000 sites, where it had 1,410. At 26 kB each that is 49 MB, and an index node's 828 are 22 MB. The split saves an index node about 400 MB.

Each way to fewer links slows some calls. Linking to only 15 regions adds a WAN hop to most far calls. Linking to one index node makes each hedged page wait for a handshake. One door at a site for each region
makes a third of its far calls wait for one when that door dies. None of these was built or timed.

## What went wrong

I appended the part to a pull. Release 0.6.0 sends two more fields there, which had since been deleted, and the first of them is 1. An old index that pulled from a new node was given part 1, with a
digest that fitted, and listed it as the whole site. Every simulated test passed, and the upgrade of real processes caught it. A new field must be placed by the last release's layout.

Only the manual kept an import from splitting a half-upgraded fleet. In a real lab with lowered thresholds, such a split named healthy sites and refused polls until the upgrade ended, and one admin's list lacked six
running servers. `skerry fleet import` now asks every node's version first. It passes over a site's silent node, as some site is always away in a fleet that large, but not a region's.

I expected `listing/` to shrink. The split replaces no rule, and added about 300 lines.

## The split could come before a part's first region runs

The index split once each part had an enrolled region. If that region had yet to start, the older regions dropped its part, and a third of the projects' listings got 503 until it did.
No answer was wrong.

We first took it for a fault of one large import into a fleet with fewer than three index regions. By the code, a fleet that is imported whole and then built a region at a time passes through the same state. We did not run that case.

These fixes were weighed by reading, and none was built.

| Fix | Why not |
|---|---|
| Refuse such an import. | It does nothing for the fleet that is imported whole. |
| Let the region mark its own entry in the map once it runs. | The operator's register overwrites that entry whenever it publishes, and would take the mark away. |
| Let the region write a record in the directory, as a site does when it opens. | A node that starts has the map before it has the directory, so it would see the split come and go. |

The last two would let a split be undone, and an index node that had dropped two parts would then list one as the whole. That trades a refusal for a wrong answer.
So the register now sets `awaits_start` in the change that enrols a region, and the operator's publishing clears it for good once an index node there has a leader.
A map stored without the field stays split, and an old copy of the register takes the start from the fleet. If nobody publishes after that start, the index stays whole.

## A site's messages miss their target

A site's node may have 1.25 times as many WAN messages at 1,000 sites as at 300. The scale check measures about 1.26, and its earlier passes were luck.
A site pushes to each of the three parts, which is 2.5 messages a second for each node instead of 0.8. The check measures soon after a cut, when probes hide most of that.
Thirty to sixty seconds later, a node had about 6.0 messages a second at 300 sites, and 8.3 to 10.4 at 1,000. It is now a known miss. Nothing has been tried to lower it.
