# Polls got 400 for what was only not known yet

**Found by** the chaos check: about 550 polls on [300 sites](../design/peak-after-the-index-fixes.md), and 60 in `verification/one_machine` with seed 760080400.

**How it showed.** Polls from under a minute before got "Perhaps since that time site-010 was restored, or deleted more than is kept". No site had been restored.

**Cause.** An index node that cannot place a poll's start lists everything. Once any site has had 10,000 deletions, that is no longer enough, and the node refused at once.
It did so even if another node knew better and was only slow, or had not been asked. The simulator gave six ways to get there.

| Way | Now |
|---|---|
| A restarted or untold node asked a dozen keepers for the notices, five times, and then gave up for good. | Before a refusal it asks every keeper again. |
| With over six index nodes nobody else kept notices, so a restart of them all lost those. | Six other region nodes keep them, until the index is split. |
| A node whose own site was cut for 1.5 s marked all the others as untold, and they marked it. Only an answer from every index node can mend that. | A node marks nobody new for 2.4 s after its own cut or stall. |
| A node that had restarted or slept could date a loss only by asking its site, and took silence for a recent loss. | It also asks its peers, and takes silence for no answer. |
| A node with no copy of a silent site gave notice of it from the first revision. Every other node then refused too. | It gives none while a peer may have a copy. |
| An endpoint that had one region's refusal waited only 3.6 s for the others, though they may hold a poll for 6 s. | It waits as if it had no answer. |

**Fix.** A poll gets 400 only once everybody who might save it has answered. Until then it gets 503, for up to two minutes from when the doubt arose.

| option | why not |
|---|---|
| 503 for every "perhaps" | Notices can be lost for good, and the client would then ask for ever. |
| No limit on the wait | One dead node would do the same. |
| Notices on disk | A disk can go back. |

**Which way the two runs took is not proved.** Both histories are gone, and the seed's second run had no such 400. In that run site-010, which had forgotten deletions, lost power
together with the index node that stands there. The site of that node's peer was cut 0.7 s after their restart. That fits the first or the fourth way, with the last.
The 300 sites' 400s ended 74 s after they began, which fits one event that reached every index node, as in the third or the fifth way.

**Figures.** `python -m experiments.listing.refused_polls 11 12 13 14 15`, with three regions and then four. It kills every index node now and then, and polls then get 503.

| | 200 | 400 | 503 |
|---|---|---|---|
| Before | 7,092 | 143 | 584 |
| After | 7,367 | 0 | 543 |

All 143 were for lack of notices. We did not run each change alone there, but each way has a test that failed before.

**Wrong guesses.** I expected the notice from the first revision to be the common way, and the random faults never showed it.
A node first took itself to be at fault if most keepers were silent. That refused polls when one of two regions froze. I then required that all be silent, but a cut can begin after the nearest has answered.

**Cost.** A poll that is about to get 400 can wait 8 s for a silent index node. A poller whose notices are lost while a keeper is dead gets 503 for two minutes before its 400.
A node with no copy of a silent site answers no poll for as long, if a peer is silent too.

**Open.** After every index node has restarted at once, an earlier poll gets 400 if a site has had 10,000 deletions since. Only the index's memory had those deletions.
A split index also loses its notices then. Six more keepers for each part were meant to mend that, but raised a region node's traffic at 5,000 sites from 5,870 to 6,740 bytes a second, which failed `verification.scale`.
Each of the two has a test that is expected to fail.

**Tests.** `tests/listing/test_doubted_polls.py`.

## Graves that came late

A later change of timing failed one of these tests, and showed a seventh cause. A woken index node received a site's old graves late, and dropped the surplus itself.
It doubted only the losses of graves that it had never held, so it asked no peer and gave 400. It now doubts both kinds.

## An old retirement

After every index node had restarted, each dated all past retirements by its own start, and refused every earlier poll. A node now saves, by the fleet's time, when it first knew of each.
An old disk only lacks that time. We did not put it in the fleet map, as nobody checks the operator's clock, and indexes drop the rows later than that anyway.
