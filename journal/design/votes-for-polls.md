# A poll leaves a site out by the votes of most

**Decision.** Up to 27 nodes vote. A poll names a site only if most have lately voted for that, and lists a site again unless most have cast no such vote.
This replaces [notices and marks](polls-without-witnesses.md).

**Result.** A late index node no longer makes others refuse, or makes anybody write. At 5,000 simulated sites with a tenth of them cut and healed, none of 143 polls was refused.
On 1,000 real sites, polls that got 503 fell from about 350 in ten seconds to about 45, though those that got 429 rose, [for another reason](whole-copies.md#polls-that-fall-behind). The two runs had different machines.

## The problem

[On 1,000 real sites](time-at-full-size.md) 43% of polls were refused. One site is always cut in that load, so notices never stop. Each had to reach all 90 index nodes within 1.2 s,
and a node that missed one was marked by a write at over 500 sites, and was then blind until it had recalled what it missed. That lateness fed itself in this way is read from the code, and was not traced in the run.

## Options

| Option | Why not, or why |
|---|---|
| Numbered logs. A node answers only if it has all that most reported 1.8 s ago, and lists what was not yet at most nodes. | It is the same two rules, about batches. But a voter must then hold the batches, or polls stall for good when a collector dies with its site. In a small fleet the voters are not index nodes. |
| Notices written to a majority, and read from a majority | It is the shortest. But one slow node's notice then makes every poll in the fleet list those sites again. |
| **Votes** | A voter holds no rows, so any node can be one. A slow node's wish is outvoted by the index nodes that hear the site. |

Only silent sites need any agreement. A poll that names no site has all that was committed 5 s before, so whatever it lacks arrives everywhere after the next poll's time.

A vote counts only once it is 1.6 s old, so a reader that has heard most voters within 1.6 s need not ask. Index nodes ask every 0.8 s, unless no site lags and nobody has polled for five minutes.
That is about 135 messages a second at an index node that is also a voter.

The voters are all the nodes of the first nine regions with an index, since a rolling restart takes one node of every group at once. Index nodes alone would lose half of their votes to that.
Smaller fleets fill up with sites' nodes, which keeps polls going with four of five regions dead.

## The model

`verification/polls/votes.pml` has one author, one reader and one site, with three voters, or five when the map changes. It holds with two restarts, and with a new map and one restart. Each of ten rules breaks it when taken away.
It leaves out the telling of history between index nodes, drift, and the revisions.

- The first version let the reader hear voters one by one, and passed 2 GB at the smallest size. Each voter's word stands by itself, so it now hears them at once.
- Shrinking it showed a hole. New voters that never knew the old electorate vouched for the time in which that one still ruled. A voter now learns of old electorates from its askers.
- One planted fault did not break it at first, because the author never stopped consulting the old voters.

**It assumes** that no index node starts with a new map before most of the old voters have it, unless the two majorities overlap. That can fail only if the new voters outnumber the old, and are cut off from them as they join.
The marks had the same gap for sites.

## What went wrong afterwards

- **Every change of the voters left a gap.** A voter vouched for no time before an asker last named the old electorate, even to the asker that had seen it out. Polls were then long, or got 400, and lost nothing. The model checks only safety.
  An asker now names the electorates that it has consulted to their end.
- **The first poll after five quiet minutes waited for the voters,** which `tests/waits` forbids. Asking every 0.8 s would have made an idle fleet dearer. Each push between index nodes now says for how long its sender has asked for no votes.
  A node that hears that from all the others needs no voters. This rule is not in the model. One that does not asks every 15 s. At 30 s its links closed in between, and were dialled again each time.
- **An index node crashed after a gap,** in one simulator seed. It counted the votes of the gap's last moment, for which too few voters could vouch. The next step counts that moment anyway.
- **A slow node still made polls long.** The nine voters with no index voted for whatever it asked, and a reader that had heard just 14 voters could not rule its wish out. In a large fleet they now wait for a second index node to ask the same.

## Beside 0.8.0

I first let polls name no site while any index node was old. The test of polls during an upgrade asks for more, and rightly. Now a new node lists everything meanwhile, and before it names a site it has most sites store a mark against every old node.
An old node's refusal of the unknown call counts as its vote, as it can vouch for no time before its upgrade. `polling/last_release.py` goes with 0.10.0.

## What is left

- The simulator's fleet scenario did not catch a reader that notes no votes in five minutes of seeds, so that bug is not planted there. It needs a poller that changes index nodes just after a heal.
- If most voters restart within 5 s, earlier polls list everything, or get 400 in a fleet that has forgotten deletions.
- In a fleet of under nine such regions, a voter that keeps no index votes for whatever it is asked, so one slow index node can make polls long there.
