# Where an index node's core goes at the peak

## The problem

At 300 sites and the stated peak, on virtual machines, the index nodes filled their one core each.
They then refused nearly every listing, until about a minute after the load had ended.
`verification.scale` had put such a node at 86 ms a second. It holds a twentieth of the rows, its
generated reader asks for no rendering and no polls, and only a few of its sites ask for kept rows.

## What was measured

There is no single hot spot. These are shares of the samples of busy index nodes, by py-spy.

| Work | 300 sites, 70 s in | 300 sites, 10 min in | 300 sites, deep collapse | 1,000 sites, after the load |
|---|---|---|---|---|
| Serving pages | 29% | 24% | 9% | 1% |
| Taking in pushes and pulls | 17% | 17% | 24% | 7% |
| Merging recalled notices | 13% | 1% | under 1% | under 1% |
| Serving recalls | 3% | 14% | under 1% | 39% |
| `Lateness.state` | 3% | 7% | 5% | under 1% |
| `Lateness._leads` | under 1% | 1% | 15% | under 1% |

Being late makes more work, which is the likely reason why the overload outlasts the load. A late
node gives notice of many sites, misses its peers' notices, and is marked. It then recalls the whole
history of every site's notices from a dozen peers, up to five times. It also gathers offers from
every peer, which it scans each round.

The first guesses were wrong. Kept rows and polls are dear, but do not fill a core. Outside a fleet,
with the stated workload's 400,000 rows and a thirtieth of its calls, three seeds gave these:

| Work | CPU ms a second |
|---|---|
| Checking ten sites' kept rows, every project in every round | 49 to 58 |
| Finding and rendering first pages | 31 to 39 |
| Searching for polls, through all their pages | 33 to 42 |
| Rendering polls | 16 to 21 |

## What was changed

A merge sorted both histories and noted every mark again, for each peer. It now begins at the first
mark that lowers a floor. Merging twelve peers' histories of 100 sites took this long, in two runs:

| Marks for each site | Before | After |
|---|---|---|
| 60 | 121 and 122 ms | 17 and 17 ms |
| 600 | 1,225 and 1,212 ms | 122 and 129 ms |
| 600, of which each node lacks a tenth | 1,174 and 1,163 ms | 246 and 182 ms |

This removes one part of the extra work, and is not known to prevent the collapse.

## What was not tried

- A node that was only marked could recall the notices since it last had them all. Serving a recall
  would then cost as much as the absence, and not the whole history. That changes the rules that
  `verification/polls` checks.
- The pages of a poll after its first are rendered anew for every poll, and could be kept.
