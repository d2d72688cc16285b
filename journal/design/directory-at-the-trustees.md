# A region shows nothing until its trustees have it

**Decision.** The gate is safe, and is to be built. But readers will not copy between trustees, as was first proposed. The home deposits a signed
**mark** of how far it is confirmed, and a reader believes any one mark. None of this is built yet, so the keepers stay.

**Result.** `verification/homes/gate.pml` holds with either way of reading, in searches of up to 4.1 million states, and each of its 14 planted faults
breaks it. Only marks keep an acknowledged change readable while a restore is under way.

## The problem

A region publishes a change before it is safe, and has two systems for making it safe. The directory has keepers, and ledgers and plans have
[trustees](deposits.md). So a site stores two versions of a record, and an edit passes through five waits. 49 entries of `journal/bugs` come from that.
Three known issues are left: a site can show an old record that another has replaced, a change of networks waits for its dead region, and a restore that gives up sites can revive an image.

## What the model checks

Homes append to a log, and seal copies for three or five trustees. A restore or an heir may begin at any step, while the earlier homes still run.

- Whatever anybody has shown is in the log of the latest home, also if it is shown after that home began.
- A site that follows any mix of sources by its cursor has exactly one of their logs.
- With `READABLE`, what a client was told can still be read if the home and two of five trustees fail at that moment.

| Search | States | Verdict |
|---|---|---|
| Three trustees, two changes, two restores, readers copy | 474,687 | holds |
| The same with marks | 2,191,141 | holds |
| Five trustees, two changes, one stolen, readers copy | 249,602 | holds |
| Five trustees, two changes, the map ahead of the gate and up to two retired | 4,104,464 | holds |
| A change of the set of trustees, two changes, readers copy | 1,238,234 | holds |
| Five trustees, one goes back, marks, `READABLE` | 371,711 | holds |
| Five trustees, readers copy, `READABLE` | | **breaks** |
| Five trustees, two go back | | **breaks** |

The last row is a limit that ledgers have today: two trustees that forget a fence let a replaced home collect three copies. The guarantees must say so once the directory relies on it.

## The rules, each of which the model needs

| Rule | Without it |
|---|---|
| Show what three trustees have. A restore hears all but one, and fences each before it reads. | A restore undoes a shown change, or the old home shows one afterwards. |
| A restore takes the latest epoch first, and only then the longest copy. | A long copy from before an earlier restore wins. |
| A restore drops whatever its backup has beyond that copy, unless the backup is later. | It revives a change that an earlier restore undid, behind the sites' cursors. |
| A restored home shows nothing until it has deposited again. | It shows a change that one trustee had, and the next restore misses it. |
| The fleet map goes ahead of the gate. | Trustees that wait for a change of the map never open it. |
| The map has a cursor of its own. | A site passes over the changes that the map overtook. |
| A restore takes the map from the operator. | It believes that it has heard every site, while the new trustees are unknown to it. |
| A set of trustees is told that it has ended before the next begins. | A restore believes the old set. |
| A mark is made only of what has passed the gate. | A reader shows what one trustee has. |
| If readers copy: they obey fences, count three copies, and only lengthen a live copy of the same set and epoch. | A reader refills a dismissed trustee, the old set counts again, and a restore loses acknowledged changes. |

The proposal said only that a reader copies "unless they are fenced". The last rule was missing from it.

## Copying or marks

| | Readers copy | Marks |
|---|---|---|
| Round trips to the trustees before an answer | 1 | 2 |
| Trustees that a reader needs | 3 that are live, unfenced and of one epoch | any 1 of the 3 |
| Who writes to a deposit | the home, and every group that misses it | the home |
| While a restore has fenced one, and two holders are dead | The change cannot be shown, so an ended token works on. | It is shown. |

Marks cost an edit one more round trip, and it takes four to six today. A mark is one more deposited row, so it needs no new protocol.

## What the model leaves out

- A log keeps only the last change to each record. So the home must keep each replaced entry until its successor is marked, as `ReplacedEntry` does today.
- A seal covers a whole copy, and a reader wants only its end. So a mark must also sign the entries since the last one. That is today's signed batch, made once by the home and stored by five sites.
- An heir's own log, and rival heirs, which `handover.pml` has. When the set changes, a restored home only finds its log.
- With three trustees, a change outlives the home and one of them. Today an ended token outlives the home and all its keepers, as it waits for another region or for many sites.
  **So a change that ends access must still wait for one other region,** or in a fleet of one region for every trustee that answers. That is much less than `spreading.py`.

## Wrong guesses

- I expected that readers must count copies of one epoch only. The model held without that, as every copy is a whole log.
- Three planted faults passed at first. One check could never fire, as a step that did nothing was always possible. Two got past a site that ignored a source behind its cursor. The model now asserts there too.
- Searches with five sites ran out of memory, because a step could block half-way. Fixing that cut one from 667,939 states to 16,451.

## The steps to build

1. Deposit `LogEntry`, `ReplacedEntry`, `LogPosition` and `NameClaim` of the home's own log. They share tables with the other homes' logs, so `Deposits.add` needs a filter. Measure a trustee's first copy with 50,000 projects.
2. Let the home set its `confirmed` from `Deposits.when_stored`, and answer an edit after its mark. `copied.py` and `confirming.py` go.
3. Serve the beat and reads only up to the mark, with the map in a lane of its own. Sites then keep one version, and `unconfirmed.py` goes. Regions must be upgraded first.
4. Read a silent home's marks at its trustees, in place of `passing_on.py` and sites' signed batches.
5. Restore and re-home from the fullest copy. `giving_back.py` and most of `taking_back.py` go, and with them the code for 0.6.0 in `migration.py`, `new_kinds.py`, `passed_over.py` and `rereading.py`.
