# Quota across restores and deletions

**Decision.** A project's record names the last restore of its region that it went through. A ledger with no row is new only
if that is none, and nobody believes a total from before it. The ledger alone fills reserves, before it mints for anybody else.

**Result.** Three ways to break a quota are closed. The search and the simulator now catch each when it is planted again.
One table, two rules about missing records, and the sites' own asks for reserves are gone.

## The problem

Schedules that were aimed at 0.4.0 found these. Each is a test in `tests/quota/test_restored_projects.py` or
`test_unfilled_reserves.py`, and the first two happen after an accepted loss as well.

| schedule | what went wrong |
|---|---|
| Make a project after its region's backup, fill it, and restore. | The ledger listed the projects that it had to recount before the directory had taken this one back. So it took it for new, with the default limit and nothing out. |
| Delete a project, and restore its region while a client retries. | A site with no server had dropped its totals. The restored ledger, or a peer, sent the old ones, and the site took them for new rights. |
| Lower a limit below use, so that a reserve is emptied, and raise it again. | The reserve's site asked every 3 s, and any launch was quicker. The same held for what deletes freed. A restored site's reserve was never refilled while other sites were getting 403. |

## Why our checks missed them

- **Both checks had one fixed set of projects.** The search and the walk began with a ledger row, and the walk deleted its
  project only at the end. The fleet's storm had two projects, made before any backup.
- **The search had no directory.** It assumed that "a directory must never drop a live project". We wrote that down in
  [quota-eras.md](quota-eras.md) and never asked whether a restore breaks it. It does, by making a dropped project live again.
- **No check said what a reserve promises.** They allowed a 403 for a reserve, and wanted it held once all was calm and empty.
  Nothing forbade a launch that took it meanwhile.
- **Restores were rare.** One seed in a hundred is a whole fleet, and a region's restore is one of seven repairs in those
  that have repairs at all.

So the checks covered every order of the events that we had thought of. An assumption in the journal is now a thing to model.

## What the checks do now

The search gives each site a directory that hears of a deletion and a restore at any moment, or never. The walk deletes its
project, restores backups from before it existed, and lags each site's directory by up to 10 s. The simulator has a `quota`
scenario, in which restores and accepted losses follow one another while projects, limits and reserves change. All three
check that no launch takes another site's reserve.

| planted again | search | simulator |
|---|---|---|
| A project with no ledger row is new | caught | caught by seed 0 |
| A revived project is told its old totals | caught, for each of the five rules that mend it | caught by seed 26 |
| An emptied reserve counts as free | caught, for each of three rules | caught by seed 23 |

The scenario had to be aimed. At first it made and deleted projects at random times and launched one server at a time, and 45 seeds
often missed the first two. It now makes and deletes them just after the backup, and sends bursts around the restore. It also knows that
a limit which another region holds comes back. The second bug is still caught by only about one seed in twenty.

The checks found six more faults, all in the mend or beside it.

| found by | fault | fix |
|---|---|---|
| search | A site was counted, restored, and paid by one that then dropped the project and forgot whom it had paid. | A restored ledger counts twice. |
| walk | Over its limit in one unit, a project may resize in the others. A reserve paid those units away, and a later lowering was then called enforced with rights still idle. | A reserve is kept in those units too, and such a lowering begins an era. |
| walk | The site of an emptied reserve was restored. The ledger cleared its account, and took the reserve for full. | The account keeps what it lacks. |
| simulator | A restored ledger had forgotten that the project was over its limit, so deletes freed rights while it recounted. | A site goes on burning until that recount ends. |
| simulator | A restore lost a pending limit, and the call that had set it got 200 with the old one. | It gets 504. |
| simulator | A launch waited for a project's record, found it in the applied state while its deletion was in flight, and tried again without a pause. | It waits for the region's answer each time. |

## Options for a project that comes back

| option | why not |
|---|---|
| Never drop the totals, or keep a tombstone | A row for ever, for each deleted project at each site that it touched. |
| Each new row is a new holder, as after a site's restore | After any deletion at a site, every project's first launch there would start a recount that asks every site. |
| The record names the restore (chosen) | It costs one field, and nothing until a region is restored. |

The chosen way needs a site to have the record before it takes rights, as "not here yet" and "dropped" look alike. The first
version simply ignored notes until the record came. Records take up to a second to spread, so a race of 1,500 launches on a
new project went from 0.9 simulated seconds to as much as 2.2. Now a launch or a note that comes early fetches the record, which
costs one round trip to the region in a project's first second.

The record also carries the limit, so a restored ledger takes that back too, where it used to lose it.

## Options for a reserve

| option | why not |
|---|---|
| The ledger withholds what a reserve lacks, and its site still asks the others | The ledger cannot see trades, so it withholds twice, or strands rights at a cut site. And a site that deletes and launches at once never goes near the ledger. |
| The site asks more often | It only shortens the race. |
| The ledger fills it, and has the others burn idle rights while it cannot (chosen) | Setting a reserve may pause the project's launches for a moment, as lowering a limit does. |

## The check in production

`Rights.idle` stops at zero, so it would hide a site that had overspent. `Purse.save` now compares what is spent with what is
held. No restore leaves a debt, since its servers count as inherited. Stopping the replica would let a bug in one project's
rights take a site down, and only logging would store the fault. So a transaction that makes a debt is dropped. A debt that is
already stored must not block deletes, so it is logged and becomes inherited use, which the next recount takes from the limit.

## A site that burned for ever

Walk 213 found one more fault, after the last changes to the census had moved its schedule. A site that was over its limit
goes on burning after its region's restore, until a notice says that the ledger has counted. That notice was lost, and
nothing sent it again, so the site burned each payment and its launches got 503. A site's statement now says that it is
waiting, and the ledger answers that.

## A reserve that waited for a retired site

Fleet seeds 94860068 and 94930165 retired a site that held what a reserve lacked. Only a recount writes that off, and with
the reserves' own asks gone, only a launch that ran short began one. The ledger's reminder now begins it, if a reserve is
short and a site has been retired since the last. It is an ordinary recount, which a centre may ask for at any time.
