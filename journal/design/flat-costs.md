# A node's cost in a larger fleet

*What this says of an index node is superseded by [the split index](split-index.md), and what it says of links and of the check's caps by [fewer links](fewer-links.md).*

**Decision.** `python -m verification.scale` counts each kind of node's costs at 300, 1,000 and 5,000 sites, and CI fails if one grows faster than its target: by 25% at
1,000 sites, and by 100% at 5,000. A site's node is now flat. An index node is not, and neither are the links of a region's other nodes. The check lists those five costs as
known misses, and fails if they get worse. On 0.6.0, 12 of its 16 costs miss their targets.

## The check

A whole simulated fleet of 1,000 sites takes 8 GB. So one region and six of its sites are real, and the rest are generated peers with the product's links and streams.

| measure of work | verdict |
|---|---|
| CPU time | The same code gave an index node 122 and 207 ms a second in two runs on a busy machine. It is shown, and not checked. |
| Lines of the product that were run | Chosen, as it is the same in every run. It does not see loops in C, such as the copy of the watermarks that each page still makes. |

It leaves out the directory's copy, as only the real region is a home. The real nodes follow the other regions' logs, but those are empty, and no other region follows theirs. For a while the check skipped that following, which hid three misses at 5,000 sites. It also leaves out other sites' quota, calls and kept rows. Links are counted from the fleet map.

## What changed

Each change moves its own row. The figures are one run each, at 300 / 1,000 / 5,000 sites.

| change | cost | 0.6.0 | now |
|---|---|---|---|
| A batch of changed groups is announced once | A site node's lines for each | 14,900 / 35,900 / 157,400 | 4,400 / 2,300 / 2,000 |
| The same, and an index works out its place in line once for a region | An index node's lines for each | 51,400 / 81,100 / 358,700 | 6,400 / 6,100 / 11,800 |
| Old watermarks are kept apart, and only late sites are tended | An index node's lines a second, in thousands | 468 / 1,086 / 2,465 | 331 / 616 / 1,392 |
| [No witnesses](polls-without-witnesses.md) | An index node's WAN kB a second | 728 / 964 / 4,696 | 703 / 853 / 1,227 |
| Far regions are reached through doors | A site node's links | 227 / 168 / 526 | 227 / 168 / 152 |
| The same | The links of a region's other node | 400 / 1,410 / 6,874 | 400 / 1,410 / 1,302 |

Ages could have been worked out once a round, but every page would then have looked up to 0.4 s older. Keeping the old watermarks apart is exact.

A node links to its 50 nearest regions. A limit of 15 should meet the target for links, but most far calls in a fleet of 1,000 sites would then pass two regions' nodes. That
would lengthen the launch's tail, which matters more. Neither was measured.

Three more changes are outside the check. Retired sites are kept once at a site, and not in each project's rights, though a ledger's row and its notes still carry the list.
A search for room sorts the sites once for each version of the map. Default networks no longer repeat.

## What the check found

An index that lacked most sites, as in a rebuild, read every offer once for each site in every round. At 5,000 sites one round took over 3 s under the profiler. It also asked every
region's nodes about every site that it lacked, all at once. It now reads one offer, and asks about 32 sites at a time.

Two of the check's first failures were its own. Generated index nodes did not know the call for kept rows, so a site asked them for minutes. Its messages looked 50% higher.

## What is left

The answer "no room anywhere" still needs every site, and is 503 while one is silent. A cut site that is still full looks the same from outside as one whose tenants have since deleted their servers, so a
409 could be false. The 503 names the silent sites. It took 0.8 to 2.4 s in six simulated launches among ten sites.
