# A lost payment heals between its two parties

**Decision.** When censuses find room but not the rights, the centre asks every site to send its totals again. A recount follows only if all answered and
rights are still missing. With a payment lost and a former holder cut, a project now launches 10 of 10, where every launch got 503.

## The problem

A payment dies with the leader that was about to read it. The payer's next payment to that site would heal it, since notes carry totals, but a payer that has paid all it had
sends no other. The only cure was a recount, which waits for every site that has ever held the project's rights. Beginning one also makes payees refuse the old era's totals, so after that nothing else can help.

My first test passed on the old code: the payer still had some memory left to pay, and that note healed the cores. The test now has it pay everything.

## Options

| option | cost |
|---|---|
| Acknowledge each payment, and resend | One more note for each payment. Payments are 30 to 35% of all notes in the event model. |
| Send totals again in every census that finds too little | A race has many such censuses, and each would cost a note for every pair. |
| **Send them in the census that already asks every site** | Chosen. It costs nothing until two censuses in a row have failed, and at most once in five seconds after that. |

The recount must not overtake the repeats. So a wide census counts only if each site answered or is known to be out of reach, and while any is out of reach no recount is asked for.
One case is left to wait for that site: a payment to a restored site's former incarnation, which only a recount can find.

The 503 named the centre and the ledger whenever the latest census had heard from all that it asked. It now names the sites that the wide census or the ledger's recount could not reach.
