# A bill is whole, or names its gap

**Decision.** A site that does not answer stops a report if it has ever held some of the project's quota rights, unless the sums that it
told its region show no use in the period. A retired site's totals come from those sums, and the time from its last telling to its
retirement is a gap.

## The problem

Two reports gave 200 without a server. A project with a reserve launched at a cut site, whose region had never heard of that project
there. And a destroyed site was retired, which took its usage out of every report, even with `complete=true`. The manual excused both.

## Which silent sites matter

| Option | Verdict |
|---|---|
| Refuse whenever any site is silent. | Right, but among 300 sites one always is, so no tenant would get a report. |
| Ask the site's region and the index whether the project has used it, as before. | Wrong: neither hears of a launch in a cut. |
| **Follow the rights.** No server is launched without them, and both ends of a payment commit it. | Chosen. It replaced the question to the index. |

The holders are the ledger's accounts, and whomever a holder has paid. Each share of a report now names its site's payees, so this costs
one call to the ledger, and only when a site is late. A holder that is itself silent may have paid anybody, so every silent site then
counts. The ledger is read after the sites, as a recount drops the payers' rows only after the ledger has the payees.

I guessed that a project holds rights only where it launches. In a fleet of four sites, a tenant with the default quota and one server had
nine cores at each of the others. So a cut site does hold up the present period's report of most roomy tenants near it, and rightly.
That is why the region's sums also answer for a silent site's earlier periods.

A recount also drops the accounts of sites that hold nothing, and of retired ones. The ledger keeps their names, or a retired site
that had launched only in its last cut would leave no trace.

That still gave 200 without a server, when a site paid another that was cut at once, and both were then retired. Nobody was left to name
the payee, and the same follows if the payer is restored. So a recount that has to ask everybody now keeps every retired site as a
possible holder. The cost is that such a project shares the gaps of retired sites that it never used.

A payer that is restored from before it knew the project tells the ledger nothing, so no recount begins, and its share named no payee.
A share now gives its site's latest restore. A holder counts as silent until the ledger has heard of that restore.

## What a region keeps

Sending every line would cost a region about 35 rows a second at the stated peak, by count. So a site sends sums, in the periods that
its own dropped lines use, and a running server is a start with no end. A retired site's totals are therefore exact, and its lines are gone.

A round runs once an hour, off the launch's path. The site offers a digest for each project, and sends the sums that the region lacks. It
remembers nothing between rounds, so an election or a restore at either end needs no code beyond the round's number.

A tester found that a planned retirement left a gap too, which refused that month's bill for ever. A site with no host can have no usage, so it
now tells at once when it loses its last, and leaves no gap if the operator's register has no agent for it either.

## What is left

The sums stay in the region that the site belonged to. If that region is later retired or lost, the gap widens to the site's whole
life, and older reports are refused. Depositing them with the trustees would keep them, at five times their traffic.
