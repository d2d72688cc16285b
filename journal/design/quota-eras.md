# Eras: keeping a limit exact while sites pay each other

*[A later entry](quota-across-restores.md) adds deletions that a restore undoes, and reserves, with their searches and rules. The
second assumption below was false.*

**Decision.** A recount begins a new era, in which each site states what it had traded and then refuses the old era's
payments. That one step lowers a limit, finds lost rights, and settles a restore or a retirement.

**Result.** A search of 10.3 million states of the real code finds no broken promise, and finds one when any listed rule
is taken out.

**Problem.** A short site now asks the nearest holders, and they pay it directly. So the ledger no
longer knows who holds what. It still has to lower a limit, find rights that were lost on the way,
and survive the restore or retirement of any party, while the state for each pair stays bounded.

## The design

The ledger mints from `limit - out`, and `out` falls only by a burn or a recount. A site pays by
raising a total for the pair, and debits itself first, so trades can lose rights but make none.

A recount begins a new *era*. Each site states what it had traded as it entered the era, and from
then on refuses the old era's payments. The statements form a consistent cut: a payment that was in
flight is debited in one and credited in none, so it returns to the ledger. Trading goes on in the
new era meanwhile. The ledger asks the sites with an account, and whomever they say that they paid.
If one of those was restored or retired, it asks every site. When the recount ends, the old pairs
are dropped.

The same step settles everything else.

| event | what the era does |
|---|---|
| A limit is lowered | It tells each site to burn what is idle, first all but its reserve. The limit is enforced when `out` fits, or when every holder is in that era. |
| A site is restored | The site keeps no rights and no pairs. Its servers are *inherited* until a recount has included them. It can be paid at once. |
| A region is restored | The ledger mints nothing until every site has been counted. |
| A site is retired | The era names it, so it cannot enter, and its account is written off. |

A 403 moves no rights and needs no recount. A census reads the sites' use after the launch arrived,
and a silent site only makes that lower bound lower.

## How it is checked

The former Spin model described the former protocol. A new one could have drifted from the code, so
`verification/escrow/` searches the real `Holder`, `Purse`, `Books`, `Census` and `Line`. Each step
of a party is computed once and cached by number, which gives 13,000 to 80,000 states a second.

Every note carries totals, so the search needs no queue. Any note that could be sent now may arrive
now, often, or never. Besides, one or two at a time may be held back for any time. No centre
advises: any site may be told to pay any incarnation of any other. In every state the search checks
that guests and idle rights fit both `out` and the enforced limit. It then stops the faults, and
checks that one recount ends and leaves exactly the whole limit usable.

| search | size | states |
|---|---|---|
| three sites trade | 3 sites, limit 1, 2 payments, 1 held back | 1,644,047 |
| recounts overlap | 2 sites, limit 1, 2 payments, 1 held back | 536,270 |
| two notes are late | 2 sites, limit 1, 1 payment, 2 held back | 79,501 |
| a limit is lowered | 2 sites, limit 2, 1 payment, 1 held back | 1,065,165 |
| lowered, with a reserve | 2 sites, limit 2, 1 payment, 0 held back | 328,913 |
| a payer is restored | 2 sites, limit 1, 1 payment, 1 held back | 249,818 |
| restored in a recount | 2 sites, limit 1, 1 payment, 1 held back | 390,745 |
| restored twice | 2 sites, limit 1, 1 payment, 0 held back | 357,763 |
| both are restored | 2 sites, limit 1, 1 payment, 0 held back | 167,835 |
| restored and lowered | 2 sites, limit 1, 1 payment, 0 held back | 202,966 |
| a go-between is restored | 3 sites, limit 1, 2 payments, 0 held back | 120,989 |
| the ledger is restored | 2 sites, limit 1, 1 payment, 1 held back | 390,003 |
| ledger restored and lowered | 2 sites, limit 1, 1 payment, 0 held back | 216,490 |
| site and ledger restored | 2 sites, limit 1, 1 payment, 0 held back | 873,534 |
| a retired site runs on | 2 sites, limit 1, 1 payment, 1 held back | 1,088,981 |
| a go-between is retired | 3 sites, limit 1, 2 payments, 0 held back | 459,148 |
| retired, ledger restored | 2 sites, limit 1, 1 payment, 0 held back | 342,344 |
| 403: censuses overlap | 3 sites, 2 launches, 2 censuses, 2 changes | 1,597,833 |
| 403: a leader changes | 3 sites, 2 launches, 1 census, 2 changes | 186,059 |

That is 10.3 million states. The longest search takes 49 s of one core.

The search has one unit of quota, a limit of one or two, and at most three sites. So a random walk
covers whole holders, centres and ledgers: 2 to 12 sites at first, three units, and 400 acts, with
up to 30% loss, repeats, 20-second delays, cuts, elections, joins, restores and retirements. Then
the fleet must fall silent, one site must launch until a true 403, and deleting the project must
leave no row. The standard run has 1,000 walks, of 7.7 million events in all.

## The rules

The check takes each of these out of the real code, and must then find a broken promise.

| rule | without it |
|---|---|
| A payment is debited before it is sent | the limit is passed |
| A payment carries its pair's total | the limit is passed |
| A notice carries the total minted | a right is made |
| A payment is good only in its era | a right is made |
| A site counts its trades as it entered the era | a right is made |
| Only a statement of this era counts | a right is made |
| A recount asks whoever was paid | a right is made |
| A recount waits for every site that it asks | a right is lost for good |
| A recount sets `out` anew | a right is lost for good |
| Pairs stay until their recount has ended | a right is made |
| A lowered limit is enforced only after a recount | the limit is passed |
| Over the limit, a delete burns what it frees | the limit is passed |
| Over the limit, reserves go too | a recount or a drain never ends |
| A restored site keeps no rights | the limit is passed |
| A payment names the payee's incarnation | the limit is passed |
| A notice names the site's incarnation | the limit is passed |
| Inherited use frees no rights | the limit is passed |
| A site counts only once it knows its guests | a right is made |
| Inherited use is counted | a right is made |
| Inherited use gets rights only from an ended recount | the limit is passed |
| A restored site makes the recount ask everybody | a right is made |
| A payer names the incarnations that it paid | a right is made |
| A restored ledger mints nothing until it has recounted | the limit is passed |
| A restored ledger asks everybody | a right is made |
| A restored ledger uses no era's number again | a recount or a drain never ends |
| A notice is good only in its era | a right is made |
| A restored ledger learns from the site what it minted | a right is made |
| A retired site is written off | a recount or a drain never ends |
| A retired payee makes the recount ask everybody | a right is made |
| A retired site enters no later era | a right is made |
| A census takes no answer to an earlier one | a 403 is false |
| A census speaks only for asks that came before it | a 403 is false |
| A verdict spares later launches | a 403 is false |
| A new line has new tickets | a 403 is false |

One rule turned out to be covered twice. A ledger that minted past its limit would begin a drain in
the same step, so the site would burn those rights as they came. It is not in the list.

## What the first review found

Each has a test in `tests/quota/test_scenarios.py`, except the last three.

| fault | found by | fix |
|---|---|---|
| A site was counted, restored into the old era, and paid there. The recount ended without that payment, so it could be minted again. | reading, search | A payer names the incarnations that it paid. |
| A retired site that still ran was barred only from the era that wrote it off. In the next, it paid a site that had not heard of the retirement. | reading, search | An era names every retired site. |
| A recount of everybody left out a site that the ledger learnt of meanwhile. | reading | It looks at the map again before it ends. |
| Use that was found at a site with no account was never counted, and began a recount every 3 s. | reading | The statement opens an account. |
| A restored ledger kept a centre that it had since replaced. If the later one was retired, no census could begin. | reading | It takes the newer appointment from any envelope. |
| One lost notice left a site ignorant of a change to its reserve. | reading | A change begins a recount, which reminds the site. |
| A site that was restored from before its reserve never got it back. | walk | The ledger repeats reserves every 30 s. |
| Placement failed on a region whose sites were all retired. | walk | The centre stands in for its hub. |
| An idle project's spare rights went back and forth between the ledger and a site with no server, for ever. | walk | Placement no longer does that, and the walk checks for silence. |
| A server that was deleted after a backup came back in `ERROR`. A hard reboot gave it a guest, although its rights had gone elsewhere: 6 instances of 5. | fleet seed | Such an action waits for the recount, and needs the project to be within its limit (`tests/quota/test_repair.py`). |
| Such a server was still booting in the backup, so the restored site booted it again: 9 instances of 8. | fleet seed | It comes back in `ERROR` too (`tests/compute/test_restore.py`). |

The reading had judged the last two harmless, as recorded use does not rise. The search misses them
too, since it knows nothing of a server's actions.

The first fault could also be closed by having a restored site refuse payments until the ledger has
met it. But then a cut region would stop a restored site's launches.

## Tasks that a backup catches

The first review left one assumption: that a move in a backup may go on. So
`tests/compute/test_restored_tasks.py` takes a backup in 21 stages of a task, with either host heard
first, and then spends the quota or the room elsewhere. The code failed 87 of its 172 cases, in five
ways.

| since the backup | what the restored site did |
|---|---|
| The server was deleted. | It finished the move and booted a guest, or showed a server without one as fit to reboot. All 12 stages with a move under way failed. |
| The server was deleted, and its host is fenced before it is heard. | It tried the build, evacuation or move on another host. |
| A resize failed, which freed its growth. | It grew the guest. |
| A shrink was confirmed. | It let the shrink be reverted. |
| The move ended, and the guest was then shrunk. | For a few seconds it allowed a hard reboot to the larger flavor. |

We considered pausing such a task until the recount. That needs a new state, and something to wake
it, and it would still bring back a server that its owner deleted. Instead the task ends when its
host is first heard, unless a guest is found that already uses the quota. Whatever the owner asks
next passes the existing check. The cost is that an honest resize, caught before its guest grew,
fails and must be asked for again.

Fleet seed 77100093 then passed a limit in another way, with 130 cores of 128. A guest had grown
from 1 core to 4 since the backup. The site held its room, but charged only the recorded flavor, so
the recount minted the other 3 again. A server is now charged for the size that was found, until its
guest obeys another instruction or is deleted.

## What is assumed

- A recount of everybody can ask only the sites on the ledger's map. If a new site is paid by one
  that is then restored or retired, the ledger must learn of the new site before that recount ends.
  A restore hands the restored group the whole map.
- A site drops a project's rows when its directory drops the project. So a directory must never
  drop a live project, even briefly.
- A restored ledger has forgotten any drain. Until its recount ends it shows no enforced limit, and
  sites may spend what they hold.
- Guests on a fenced host are unknown until it returns. They then count, like a lowered limit.
- A site that misses a recount's last notice keeps its old pairs until its next notice.
