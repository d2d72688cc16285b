# Polls without witnesses

*Superseded by [votes](votes-for-polls.md).*

**Decision.** An index node gives the others notice of a lagging site in the background, and a poll makes no call of its own. A node that misses a notice is marked
at most sites. The witnesses in the first three regions are gone. At 30 simulated sites a poll's median and p99 fell from 104 and 203 ms to 26 and 37
(`python -m experiments.listing.page_wire --sites 30 --polls --seed 91`, one run each). Polls stay short with four of five regions dead.

## The problem

A poll that names a site leaves a debt, and the client's next poll may reach any index node. Since 0.6.0, each poll told most nodes of the first three regions what it
left out, and asked them what others had. With two of five regions dead, every site refused every poll. The exchange also made a poll four times as slow as a page.

## Some quorum is needed

Let node A name a site that node B hears, and let B not hear A. B cannot tell whether A is dead or is answering polls. So either A refuses, or B lists everything, for as
long as A is silent. Whoever may name a site and whoever may give short answers must therefore share a third party. The choices are who that is, and when it is asked.

| option | verdict |
|---|---|
| Each site logs its own outages, which travel with its rows | A site does not know that one index node misses it, so that node must refuse. It can tell that case from a real outage only by a quorum again. |
| Hold the `Date` back to the oldest named site | One site is always cut, so polls would grow without end. |
| Most nodes of all regions | A fleet of two regions stops when the first is lost, even if all its sites run. |
| A sample of 15 sites | It is flat and simple, but still a fixed set, and changes as sites are added. |
| Every site stores every notice | It outlasts any restart, but each lag of one site is a write at all 5,000. |
| Each node promises in its pushes to name nobody for 2 s | No acknowledgements, but any late push or restart makes the others list everything. |
| **Index nodes keep the notices, and sites store only who missed one** | Chosen. Sites write nothing unless a site lags while a node is silent. |

Only the last was built. The others were rejected by argument.

## The model check

`verification/polls/notices.pml` has one notice, three sites, and two or three index nodes, with any loss of messages and one restart or site's restore. It holds, in 6.0 and 2.6 million
states. A search with two such faults did not end in the time that I gave it. The code was written while the first searches ran.
Each of seven rules breaks it when it is taken away. An eighth, that a round counts only the marks from before its start, made no difference, as a restarted node waits out
the round anyway. The code keeps it, since it costs nothing.

The model takes the fleet's time as exact, and the map as fixed. Wrong clocks are covered by `tests/listing/test_poll_clocks.py` and the simulator. A changing map is
covered by argument only: notices and marks carry a digest of the nodes that keep them, and a node counts new sites only once it hears most of the old ones. A node that
restarts on the smaller side of a split, after enough sites were added there to make it the larger by its own map, is not covered.

## The witnesses' other jobs

| job | now |
|---|---|
| The fleet's time | Sites' clocks are read with each subscription. A poll reaches 1.5 s further back, as nobody records each poll's stamp. |
| Whether a node that was away has a silent site's last rows | Its peers say so in their subscriptions. |
| When an old loss happened | The site is asked, as it already dates that for its own polls. |

## Wrong guesses

- I let a saved copy count as a site's last if only the index node at that site could have had a later one. `test_second_cuts.py` showed that this node may have listed it in between.
- A restored site first marked everybody for 16 s. A poller that began 15 s after the restore was then told to start over when both index nodes restarted. It is now 13 s.
- When every clock went back at once, polls were refused until the sites' clocks had been read again. An early stamp loses nothing, so it now also passes if the index node's own clock agrees.
- A node that woke from a freeze gave notice of every site, so every poll in the fleet would have listed everything again. A node now gives none for its own absence.
- An upgraded index refused polls, as sites of 0.6.0 do not tell their clocks. Beside such nodes it still asks the old witnesses (`last_release.py`).
- I expected `listing/` to shrink. It grew from about 7,700 lines to 8,200: the marks and the sites' clocks take more code than the witnesses did.

## A restored site's marks

A restored site has forgotten its marks, and at first made up for that by marking every node for 13 s. One cut index node then stopped all polls. Its collector now waits 2.4 s, by when every
marking that the site had answered has ended, and gives it the marks of most of the other sites. It marks everybody only if it hears too few of those. The model holds with this rule,
in 6.5 million states, and breaks without the wait.

## A dead site and a lost index node

After a blackout, the projects that had used a dead site were known only if every index node's file was in reach. Each new pair of a project and a site is now also saved by
another node of the region, so each region can lose one file.

A listing first waited for that second disk, which made up to six round trips where the table of waits allows one. The index now lists the site as it was just before that
project came, with that true age, until the pair is saved. If that takes 4 s, it refuses the project, as nobody could otherwise tell afterwards whether it had listed the server.
