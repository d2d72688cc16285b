# The shape of the escrow

*Superseded by [direct payments](quota-direct-payments.md) and [eras](quota-eras.md).*

**Decision.** A site borrows from two lenders, its region's pool and the project's ledger. A 403 follows a poll of every
holder.

**Result.** The limit held in a model of 3.2 million states. A true 403 took several more rules, each found by a
failure.

## The problem

A launch has to commit at one site, a cut site has to keep launching, and the limit has to hold
exactly. Escrow gives all three. The open questions were how a region's pool fits in, and what it takes
for a 403 to be true.

## Two lenders for every site

| option | why not |
|---|---|
| Pool in the region's store | It survives a cut site, but a loan is a round trip to the leader plus a commit across sites: 40-80 ms, so nearly every wait misses 50 ms. |
| A strict tree: ledger, pool at a hub site, sites | One edge protocol and a tiny ledger. But a cut hub would stop its whole region from getting rights. |
| The same, with the ledger as a fallback | A path that runs only in a disaster. |

So a site borrows from both, every day. The pool is only a cache: it never queues, and declines at
once. The ledger alone arbitrates.

The design carried the standing share as one number in the project's record. It became an ordinary
grant from each pool to its sites. That costs a note to every site when it changes, and saves a second
kind of debit with its own recall. Unlimited is likewise only a limit of 2^48.

## Asks carry no memory

An ask lists everything that is waiting, with the site's idle rights and totals. The ledger adds the
grants that the site has not seen yet, and funds the difference. So a repeated ask is granted once,
and a new leader needs nothing from the old one.

## What makes a 403 true

"A poll of every holder that began after the request arrived" was not enough, twice.

- The ledger serves waiting launches as returns come in. If one of those launches was meanwhile served
  by its pool, its grant sits idle and somebody else is refused: 499 of 500. Found by thinking the race
  through. Now any grant during a poll puts that holder back on the list.
- Spin found the second in the first run of the model, after 1.2 million states. Rights were fungible
  at a site, so an idle one could go back over either edge. The site answers one lender while using
  that lender's right; a delayed grant from the other arrives; the first lender trims it; the other's
  recall finds nothing idle. Both have heard "all in use", and one right is in the post. Now each
  right in use counts against one edge. That also cut notes a launch from 0.72 to 0.62, as sites no
  longer repaid the pool for long-lived servers with the ledger's rights.

The model keeps thirteen rules, and fails without each. With two delayed notes the search was stopped
unfinished, after eight minutes and 4.8 GB. Stamps are reduced to the two comparisons that
are made on them, which is what keeps it finite. It asserts that a 403 is covered by the sum of each
site's *peak* use. I first thought that no protocol short of freezing every site could keep that, which
was [wrong](#returns-that-race-with-a-poll).

## Restores

Both ends of an edge send both totals and keep the larger, so either end repairs the other. A note's
stamp is never below the store's revision, which a restore moves far ahead, so notes from before the
restore are ignored. A restored holder is sure of an edge once the lender echoes a new stamp. A restored
lender cannot know whom it forgot, so it asks everybody.

The first test of a restored site minted a right. The ledger computed a debt as "what is owed, less
grants in flight". A restored site believes in a larger balance than it has, so grants in flight were
negative and a debt appeared from nothing.

## What real processes found

- A site gave back its surplus by itself after a delete. Cut off, it could then not replace the server
  that it had just deleted. It now only reports a surplus, and returns it when told to: three notes for
  one. For the same reason the ledger now tells holders when a drain ends, and no longer waits for
  their next ask.
- Five hundred launches at one site, on a 30-site lab with 1% loss, got 340 202s and 160 503s. Every
  ask listed up to 256 launches, 5 kB, on a link that carries about 70 kB/s. The simulator has no
  bandwidth and passed. Like launches now travel as one run, asks back off to 64 ms, and a steady stream
  gets doubling grants. In the simulated race, reports fell from 535 kB to 55 kB, and the lab then
  granted all 500 in four runs of four.

## Two halves of a grant that chased each other

A chaos run (seed 7210) had one needless 503: two 8-core launches at one site waited 6.5 s, with 14
cores free and a majority in every group. The ledger's leader had just died and a pool's leader was
frozen, so the first guess was a lost note or timer. A simulated sweep of those two faults found
nothing in 144 runs. What was missing was in the history: there was room for one launch but not both,
and the site had had servers of that project, so it may have held a few idle cores. With that added,
all 40 runs had a 503, and it turned out to need no fault at all.

The second launch keeps a poll open, so every notice to the site is also a recall. The ledger counts
the site's 4 idle cores, and grants the 4 that the first launch lacks. But a recall is already on its
way, so the site returns the first 4, and then the second 4 when they arrive. Each answer shows the
other half still on its way, and the ledger tops that up again. Each grant also restarts the poll's
patience, so there is never a verdict. Safety holds throughout, and the Spin model does not check
liveness.

Now, while a recall to a site is unanswered, its idle rights count only if they cover the whole launch.
Otherwise the ledger grants all of it in one notice, which the site spends before it obeys the recall,
or waits for the answer. Letting a site keep a part against a recall was not an option: two
half-funded sites would starve each other, and a 403 could be false.

| simulated, 6 sites | before | after |
|---|---|---|
| The two faults at random times, 16 such projects a run | a 503 in 40 runs of 40 | none in 80; slowest answer 3.5 s |
| No faults, random bursts on tight quotas | 4 of 5,022 launches got 503 | none of 49,988; slowest answer 1.5 s |

The run's logs do not record notes, so that this was its cause is inferred from the matching symptoms.

## Notes follow the region tree

A first call from a site to a far ledger costs three round trips to connect, one to be redirected and
three more to the leader: two seconds at 250 ms. Notes therefore go through the leader of the site's own
region, which keeps a connection to every other region's. That adds 20-40 ms to a wait that has missed
50 ms anyway, and a site needs two connections however large the fleet is. If its region is down,
a site goes direct.

The first courier relayed each batch as its own call, allowed 32 calls to a group at once, and went
direct after 1.2 s. That was fine at 30 sites. Filling 300 sites saturated the regions' leaders and the
fill failed: a fifth of their time went on planning, and most of the rest on a call and a transaction
for each tiny batch. Going direct added duplicates and TLS handshakes just when they were slowest. Now
a relay merges notes for the same next hop, three calls to a hop are open at most, a queued note gives
way to a later one, one turn of the event loop is one transaction, and planning has a budget. With
that, the same 2,000 senders filled 300 sites in about half a minute ([full-peak.md](full-peak.md)).

## Returns that race with a poll

Fleet seed 3003010, one in 7,000, failed the check that a 403 is covered by the sum of each site's peak use. A site told its pool
of 4 cores in use, and the pool answered the ledger. That server was then deleted, a waiting launch took 1 of its cores, and a
second recall took the other 3 back to the pool, after the pool's answer. The ledger counted 5 for a site whose peak was 4.

| option | outcome |
|---|---|
| A check that allows for repayments | Weaker than the one that failed, and taken out again. |
| Always poll the pools after the sites | Not built: another round before every 403. |
| Answers carry the totals returned on the site's other edge, and the ledger polls a holder again if its answer is behind | Chosen. It costs a round only when the race has happened. |

The model now asserts the sum of peaks. With only the pool polled again, Spin found the mirror image, which no seed had met: a
site answers the ledger, returns a right to it in a note that is lost, and then uses the pool's. So a pool passes on what its
sites said of the ledger. With both rules the model holds (3.2 million states), and it fails without either.

It also holds now without the rule that each right in use counts against one edge, so that one has left the list of rules that
must fail. The code keeps it, as it saves notes. The new fields are trailing, and an answer without them is taken as before.
Tests: the two `test_*_is_polled_again_*` in `tests/quota/test_scenarios.py`.

## Two smaller findings

- A launch gave up after 6.5 s, but one that a follower had forwarded was ended by the store after 6.48 s, with "waited too
  long" and no name. A launch now gives up just before its own deadline.
- A site that was funded during a raid was then awaited like any other, although a raid proves nothing. Without that, the race
  of 1,500 launches from 50 sites for 500 cores takes 1.8 s on average in the event model of 300 sites, and not 2.0 (30 seeds;
  1.1 to 2.5 s). The model does not explain the 7.5 s of a real fleet of 300. Nor does the simulator, which has
  handshakes and redirects but no CPU or bandwidth: with 300 sites of three nodes and 1% loss, two races took 1.6 and 1.75 s.

## A ledger that loses its leader in a slow poll

At 300 sites, 15 calls got 503 although their ledger had a new leader ([final-check.md](final-check.md)). In the simulator, one
election never did that. It takes a poll that other faults have kept open for 4 s, and then a frozen ledger.

| where the time went | now |
|---|---|
| A call to a frozen leader, whether ledger or relay, waited 2.5 s, and three such calls blocked the hop | The other members are tried after 1 s. In a sweep, the slowest answer fell from 5.3 s to 4.8. |
| A new leader heard of a want up to 1 s late | Wants are repeated every 0.5 s: 4.5 s in that sweep. |
| Each hop kept a tenth of the time, so a launch that was forwarded twice had 5.8 s | Hops inside a group keep 0.3 s at most. A launch has 7.5 s at the leader, and 6.5 after two hops. |

Enough faults in a row still outlast any deadline. The refusal now says that the ledger did not answer in time. The test is
`test_tenant_at_its_limit_gets_403_though_the_ledger_loses_its_leader_in_a_slow_poll`; one of its eight cases failed before.

## A poll that loses two leaders

Under faults at the full peak, 19 launches were told that a site could not be reached 0.2 to 0.8 s after its leader froze, with 3 s or
more of their time left. Its region's leader had frozen 3.6 s earlier, which probably used up the poll's 4 s. Twenty such pairs of freezes
on nine simulated sites did **not** reproduce it, so the cause is inferred. The ledger now waits 5 s for a holder and a pool 4.3 s, which is
what a forwarded launch's deadline has room for. The price is that a 503 for a holder that has only just been cut comes a second later.

## One stalled connection between two leaders

The next check had 93 such refusals in two spells, with no fault in the regions that they named. In each spell the projects that we looked
up had their ledger in one region, and the silent holders were in one other. So one connection was the suspect: only leaders take notes, and a hedge
to another member is sent back to the same leader. On a link of 250 ms, four losses of one segment stall it for nearly 7 s, and three for 3.

In the simulator, a stall of that connection for 4.5 s turned nine 403s into 503s, and one of 3.2 s did not. That the real connection
stalled is inferred. Now a call between regions that is a second old is copied through another node of the region, as asks of a pool
always are, and so is whatever queues behind it. At most three copies are in flight from a node, which bounds what they add to a slow peer.

## An ask that bounces during an election

The same check had two launches told that their ledger did not answer, each across one freeze of its leader. One still had 3.6 s left. An ask that
a region could not pass on came back to its site, which then refused at once, although it would have asked again half a second later.

One freeze at 2% loss did **not** reproduce it, in 40,000 simulated launches. An election held up for 3.6, 4.5 or 5 s did. Now a launch whose ask
bounces after more than 1.25 s waits another 2.5 s for a later ask. A quicker bounce means a link that is known to be down, and is refused at once.
We put the price at 2.5 s on a cut's first refusals. A review measured up to 3.9 s, and not only on the first: 20 s into a cut, two took 5.1 and 4.6 s
against 2.6 and 1.6. The limit of 7.5 s holds. That rule guessed from the time what the courier knew.

It is gone. The courier now bounces a note only if most of a hop's members are out of reach, and otherwise drops it, as asks and recalls are repeated anyway.
Writing a test for that showed a worse case: a cut site that has a replica of the ledger's region is always connected to one member, and took 7.3 s over
every refusal. A hop that is known to have no majority now gets one attempt of a second. It gets no less, as perhaps only this node's links are down.

| a cut site's refusals, 20 s into the cut, simulated | before | after |
|---|---|---|
| With a replica of the ledger's region | 7.3 to 7.5 s | 1.1 s |
| Without; the first, and those that follow | 5.1 s, 0.1 s | 1.1 s, 0.1 s |
