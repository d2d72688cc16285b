# Reserves, and quota as seen during a cut

*A site no longer asks for its reserve: [the ledger fills it](quota-across-restores.md).*

**Decision.** The ledger reminds each site of its reserve. During a cut, a silent site's use is taken from the listing,
with its age, and the limit from the project's record.

**Result.** `GET /limits` answers during a cut: on six sites in 1.6 s, against 0.18 with all connected. A lab of 0.3.0
was upgraded under load with no wrong answer, once one had been mended.

## The problem

In 0.3.0 a project that used 8 of its 500 cores could launch one small server at a cut site, and a new project none. Nobody could ask
what a site held. `GET /limits` gave 503 whenever one holder was silent, and always at a cut site, so a stock dashboard failed just when it
was wanted. A slow launch said only whether it had waited for rights.

## Reserves

The protocol had reserves from its first day, but nothing had run them. The first 31 tests found two kinds of fault.

- **The ledger told a site of its reserve once.** A lost notice left a reserve that never filled, or a deleted one that the site kept. A
  site that was restored from before it held anything had no row, and so no reason to ask. Now a change begins a recount, which reminds the
  site until it answers, and the ledger reminds each site of its reserve every 30 s. The alternative was for a restored site to ask every
  region for its reserves. That needs an index by site and one more message, and does nothing for a lost notice.
- **The first site to ask becomes the project's centre, and gets half of the quota.** For a new project that was the site with the
  reserve: it held 15 of 20 cores for a reserve of 12. Once it was cut, other sites got 503 where they should have got the rest and then
  403. An ask that only fills a reserve now gets exactly that.

A reserve with no room could be recorded and then taken back if it did not fill. Other sites would get 403 meanwhile, and a failed call would
have to undo itself across a fault. So the endpoint reads every holder first and refuses with 409. A launch can still slip in between, and the
answer is then 504, with a reserve that fills at the next delete.

## Use during a cut

| option | outcome |
|---|---|
| Refuse, as 0.3.0 did | Never wrong, and of no use. |
| Count all that a silent site may hold as used | The first version. It is never too low, but in one lab it would have shown 56 cores in use for a true 15. It also made `force: false` refuse limits that fitted. |
| Take the site's last known servers from the listing | Chosen. It has a true age, and the rest of what the site holds is shown apart, as `unaccounted`. |

A silent site cannot say whom it paid, so the first version asked every site in the fleet at each call. The listing already knows where the
servers are, so `limits` asks only the holders that it can find. The operator's view still asks everybody, as it also shows idle rights.

A cut site needs the limit too. The ledger's notices reach only sites that hold rights, so the limit is copied into the project's directory
record, which every site has. A new kind of record would have been cleaner, but 0.3.0 skips unknown kinds for good, while it keeps unknown fields.

That put many more writes into the directory, and whole-fleet seed 98 then found an old fault there. A restored region logs every record
again and then orders copies to drop the older ones. A record that changes after that moves past the order in the log, so a copy that was catching
up dropped the project for a moment and answered 401. The order now waits until the copy has caught up.

On six sites with 1% loss, `limits` took 0.18 s with every site connected and 1.6 s with a holder cut, which is the wait for that holder. At the cut
site the first call took 5.6 s, and later ones under 10 ms.

## Where a launch's time goes

The launch's own result cannot carry its commit time, as it is part of what is committed, and a refusal has no result. So the leader adds
two times to the outcome as it releases it, and stores neither. The endpoint calls the remainder forwarding.

## The upgrade from 0.3.0

The stored data set opened with every limit exact at the first try. On real processes the chaos checker found one wrong answer, four times in
26,367 calls: 0.3.0 answers 400 to a procedure that it lacks, and a keyed launch passed that on to its client. The store now gives 503 for a missing
procedure, in both directions.

With that mended, a lab of four sites and two regions was upgraded in 38 s. Of the run's 1,575 launches 262 got 503, all of them during the restart.
That share is high because the checker keeps its tenants at their limits. Another 11 got no answer: they were waiting for rights at a node whose
6 s of grace ran out. Speaking both protocols would avoid most of this, at the price of keeping the old one.
