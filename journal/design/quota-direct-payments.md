# Paying directly: why the ledger left the launch's path

*Lost payments now [heal between their parties](lost-payments.md). The two problems that it leaves unsolved are taken up in
[the race and the slow 403](quota-census.md).*

**Decision.** A short site asks the nearest holders, who pay it directly. The centre only advises, and a 403 needs only
a lower bound on use.

**Result.** A miss costs one round trip to a holder, where it took 250 to 520 ms through the ledger. A race of 50 real
sites became slower, at 1.8 to 3.3 s against 1.0 to 1.4.

## The problem

Up to 0.3.0 every right moved along a tree: ledger, pool, site. A miss that the pool could not cover went to the ledger, through a
region's commit, out to holders, through another commit and back, which took 250 to 520 ms. The policy kept such misses at 0.86% of the
one load that we had, so the p99 was 40 ms. On eight other kinds of load it was 450 ([the family](family-of-loads.md)). No policy gets
misses under 1% on most loads, so the miss itself had to become cheap. [Placement](quota-placement.md) covers where rights rest, and
[eras](quota-eras.md) why the limit holds. This page covers the shape of the protocol.

## Decisions

**Totals between pairs, but no acknowledgements.** An earlier simulation of direct payments kept every pair's totals for ever, and
needed all of a restored site's peers before that site could serve. We weighed three ways to heal a lost payment.

| option | verdict |
|---|---|
| Acknowledge each payment, and resend | It doubles the notes, and either costs a second commit at the payer or a scan at each new leader. It still does nothing for a restore or a retirement. |
| Keep pairs for ever, and reconcile them on a restore | One project had 22,000 pairs in that simulation, and a cut anywhere would stop the restored site. |
| **Let payments be lost, and recount** | Chosen. One mechanism finds lost payments, clears the pairs, writes off a retired or restored site, and enforces a lowered limit. The price is that a lost payment stays lost while any holder is cut off. |

**The centre has no authority.** Our first sketch made it the owner of the spare rights, with a hand-over protocol. A cut centre would
then have needed a fence. Instead it only sends the same asks that any site sends, and keeps its picture in memory. Moving it is one
write at the ledger, two at once are harmless, and the safety argument does not mention it.

**A 403 needs only a lower bound.** 0.3.0 recalled every idle right before it refused, and needed five rules to be sure that none was in
flight. If the use that sites report, read after the request came, already leaves no room, then the refusal is true wherever the idle
rights are, and whichever sites are unknown or silent.

**A census gathers at the centre.** Having holders pay the oldest asker directly saves half a round trip, but serves one site a round, and
a race from 50 sites would need dozens of rounds. Gathered at the centre, rights go to whole launches in order. In the simulator, 1,500
launches from 50 sites for 500 cores were all answered in 0.92, 0.92 and 1.03 s (three seeds, no loss).

**Advice costs no commit.** Reports, hints and asks that are only passed on write nothing, so the store now drops such a step without a
log entry. 0.3.0 committed every note that it received.

**An upgrade waits for the whole group.** We tried to find a form of the old record that an old leader could take over safely after a new
one had traded. Marking its edges as returned made the old ledger grant them again, and marking them as closed made an old poll count the
site as answered, which could give a false 403. So a group trades only once all of its replicas have said that they run the new version.

## Wrong guesses

- We took a project that is missing from a site's directory for a deleted one, and dropped its notes. A token works before its
  project's record arrives, so a site that had just joined could not launch. Purging on that evidence could also have made rights, by
  forgetting totals. A site now purges only a project that it has seen and lost.
- A centre that was cut off went on placing rights, and paid its own away to sites that could not hear it. It now pays from its own
  rights only to a site that it has just heard from.
- The earlier simulation let every site know the centre for free. A site that has never seen the project does not, and asking the ledger
  would have put the region's commit back on the path. Such a site asks its hub, and the centre greets every hub.

## Left unsolved: the race is slower on real processes

The simulator's second for that race did not hold. On 50 real sites with 1% loss it took 3.3, 2.7 and 1.8 s, against 0.3.0's 1.1, 1.0 and 1.4, with exactly 500 granted each time.
An earlier set gave 1.3, 2.6 and 3.2. The simulator's runs had no loss and no cost of CPU, and the lab was 15 s old, so it was still opening its links. We have not found which of these matters.

## Left unsolved: a large tenant that stays at its limit

On the load `full` at 300 sites, the event model's p99 of a 403 is 0.5 to 2.8 s by seed, against a target of 0.5. The slow ones are large
launches of a tenant with over a hundred sites and a room that hovers near zero. The census finds room, so it cannot refuse, but smaller
launches take each right as it comes in, until the room is gone. Two mends were tried on the sixty largest tenants of three tuning seeds:

| | p99 of a 403, s | p99 of a launch, s |
|---|---|---|
| As it is | 1.72, 1.02, 2.85 | 0.39, 0.29, 0.87 |
| The centre saves up for the oldest launch that has room | 1.92, 0.77, 1.93 | 0.45, 0.30, 1.39 |
| And routes no other ask meanwhile | 1.69, 0.76, 1.91 | 0.43, 0.28, 1.98 |

Both make launches that succeed slower by more than they speed up refusals, so neither was kept.
