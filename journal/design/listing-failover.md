# Fewer rules for a failing index

**Decision.** An index node compares any copy that is 2 s old with its peers'. That one rule replaces five.

**Result.** With up to four index nodes lost, no site was over 3.0 s old in the simulator. A page may ask four nodes
while all are catching up.

## The problem

Each failed test had added a test of staleness with its own timers. An index node was passed over if it was in arrears, just back, alone, offered a site that it lacked,
or stale for half of all sites. Standing in for a collector had five more durations and a ration. Endpoints had their own hedge, a list of shunned nodes and a search for far regions.

## Options

| option | verdict |
|---|---|
| Both of a region's index nodes follow every site, and readers compare watermarks | Not built. It would double an idle site's 5.4 kbit/s, which is past its budget, and a reader cannot tell a cut site from a stale index without asking a second one for every page. |
| The collector calls each site every round, and `call_group` finds a replica | Not built. It removes the most code, but takes three packets a round where a push takes two. |
| **An index node compares an old copy with its peers' at once** | Chosen. |

A copy that is 2 s old is compared. From 4 s the node calls itself behind, unless half of its peers have answered and none has newer rows. That one rule replaces the five.
Two stay, because they guard other promises: a node that has long known of far newer rows lists nothing, and one that was cut off vouches for no site until it has caught up.

A node stands in for a site when it is 1.2 s old, plus 0.8 s for each earlier node that is alive. Beyond the two nearest regions it does so only if none is, so one node
tries and the ration is gone. An endpoint orders a region's nodes by its requests in flight and leaves the rest to `call_group`. It finds a far region by the links that it already keeps.

## Results

The greatest age of any site in the 10 s after the fault, simulated at 72 sites (`python -m experiments.listing.takeover 54`), beside [the earlier figures](listing-takeover.md) for seeds 41 and 42:

| index nodes lost | before | now | with frozen sites, before | now |
|---|---|---|---|---|
| one killed | 2.7, 2.5 s | 2.3 s | 2.7, 2.5 s | 2.7 s |
| one frozen | 2.8, 2.6 s | 2.3 s | 2.8, 3.0 s | 2.7 s |
| a region's two killed | 2.4, 2.7 s | 2.6 s | 2.6, 2.5 s | 3.0 s |
| a region's two frozen | 3.0, 2.9 s | 2.6 s | 3.0, 3.1 s | 2.7 s |
| two regions' four killed | 3.4, 3.0 s | 3.0 s | | |

The price is that a page asks up to four nodes while all of them are catching up, as for a moment after a heal. It used to take the first answer for 3 s.

## What went wrong

- An offer counted only if it was 2 s newer. A comparison at an age of 2 s never finds that, so a node that could not pull went on answering.
- A node that had just woken pulled what was about to be pushed to it. It now waits three rounds if its subscriptions still hold.
- A silence of 1.2 s counted as a cut. If a peer was dead as well, a short stall made a node name every site for 10 s. A cut now has to last as long as the bound.
