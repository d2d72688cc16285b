# A region shows nothing until its trustees have it

**Decision.** A home's change waits in a queue, which is deposited, and enters its log only once three trustees have it. The home then deposits a signed
**mark** of how far it is confirmed, and a reader believes any one mark. Readers do not copy between trustees, as was first proposed.

**Result.** A site stores one version of a record and no signed batch, and takes no part in confirming. Three known wrong answers are gone.
`verification/homes/gate.pml` holds in searches of up to 4.1 million states, and each of its 14 planted faults breaks it.

## The problem

A region published a change before it was safe, and had two systems for making it safe. The directory had keepers, and ledgers and plans had
[trustees](deposits.md). So a site stored two versions of a record, and an edit passed through five waits. 49 entries of `journal/bugs` come from that.
A site could show an old record that another had replaced, a change of networks waited for its dead region, and a restore that gave up sites could revive an image.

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

## How it is built

| Part | Choice | The other options |
|---|---|---|
| The gate (`gate.py`) | The *new* entry waits in `OwnEntry`, and the log is only what is confirmed. So the feed, the stamps and every reader know nothing of confirmation. | Keeping the *replaced* entry needs a second reading of the log, and room for it in a large cascade. A frozen view is lost with its leader. |
| The deposit | `OwnEntry` is a table of its own, keyed by sequence. A deposit from 0.8.0 gains it by ordinary changes, and a trustee can read a range of it. | A filter on `LogEntry` needs every trustee refilled once, at a moment that no leader knows. |
| The map | Each transaction leaves 256 sequences free before it. A change of the map takes the next free one, and so overtakes the queue in the same log. | A lane with its own cursor changes every question of the feed. |
| The mark (`marks.py`) | One signature covers digests of a few tails of the log, each up to 16 times the next. They are the seals' products, so replacing an old entry costs one multiplication. | A signature on each entry shows no trimmed deletion, and must be made again when a node is revoked. A hash chain breaks at each compaction. |
| Ended access | It waits for every trustee that answers, for at most 2 s. From five regions on, those stand in five areas. | Waiting for another region as well would keep `spreading.py`. |
| The rate (`pacing.py`) | A region copies every log, so it counts the fleet's changes itself, and refuses above 500 a second. | A fixed share is two a second at 250 regions, which one tenant's Terraform exceeds. |

## Measured

`python -m benchmarks.directory_changes --regions 12 --seconds 4`, at 100 projects a second, once each on a shared machine. It leaves out the endpoint, whose confirming was the larger part of the old cost.

| A leader, beyond its idle work | Before | The gate, with packed answers |
|---|---|---|
| A site: CPU ms a second; kB received | 8.4; 60 | 6.6; 20 |
| A trustee of several of those regions | 11.7; 77 | 12.6; 121 |
| A region | 44; 95 | 70; 50 |

Packing by itself, which compresses an answer once for all who ask, took a region from 98 kB to 50 and cost it about 5 ms.
A region's deposits grow with its own changes, so they are a twentieth of this among 250 regions.

With 250 logs and the same rate, a site's three nodes spent 10 to 12 ms a second on storing the changes, where they spent 25 to 30 (three runs each). Ready-made rows would take 4 to 5.

With 50,000 projects in one simulated region, each with a user and a role, a site stores 40 MB of records, and a trustee 52 MB more. That trustee's node started in 0.5 s of CPU, and took 137 MB for its store.
The region's node stores 155 MB, took 257, and needed 5.2 s of CPU to start and go through its ledgers. Each is one run.

On 5,000 real sites, in one run on crowded machines, 22 projects a second still cost 78 cores at region nodes, about 90 at sites, and 280 MB a second. **So the target of 100 is not met.**
Each change crossed every way of the grid at once, with a commit at each region. While over eight logs are changing, a region now waits for the beat too.
With 25 simulated regions and 20 projects a second, that took a region from 31 ms and 22 kB to 27 and 16, in one run each. It has not run at full size.

## What it costs

- A change needs three of five trustees, where half of the keepers or any other region would do. Two sites of four that fail within 20 s of each other stop it.
- A new project takes one more round trip, as its mark follows its ledger. A change reaches other sites one round trip later.
- A restore needs all but one trustee before the directory serves. After a power cut of the whole fleet no copy counts, and one dead site would have frozen it.
  So the region now salvages once every trustee has answered, or all but one if all of those lost power. Rights are still counted at every site.
- During an upgrade, a new site shows what a region of 0.8.0 has yet to confirm, and an old site cannot read a deposit. So an ending then also hurries the 100 nearest sites.

## What stays, and why

- **Previews.** They have nothing to do with confirming. They bring ended access ahead of a backlog, as after a long cut, and no rate for the fleet bounds that.
- **The search of the sites** (`taking_back.py`, `giving_back.py`). A deposit from 0.8.0 has no directory, and the map may be ahead of any deposit. With a whole copy, the search waits for no site.
- **Keepers,** for the lease, which their polls renew at no cost.

## Wrong guesses

- I expected that readers must count copies of one epoch only. The model held without that, as every copy is a whole log.
- Three planted faults passed at first. One check could never fire, as a step that did nothing was always possible. Two got past a site that ignored a source behind its cursor. The model now asserts there too.
- Searches with five sites ran out of memory, because a step could block half-way. Fixing that cut one from 667,939 states to 16,451.

- An heir's record of the map overtook the entry that began its new term, and every copy dropped it as a former home's. The simulator found that in its first seed.
- I let networks be salvaged before the directory, which judges them. A router was lost.
- I first salvaged as soon as two trustees doubted their copies. An existing test showed the change that only those two and a cut site had.
- The home's own tables have the queued changes, and it judged admins' logins by them. It now waits for a record that is in doubt.
- With no bound on the queue, a slow trustee made every edit end in 504 and take effect later. A home now refuses behind 16 old changes.
- A recount's rows kept the directory waiting behind them, in a seed with small pages. A prompt trustee is now sent up to four pages at once. The simulator's small page also went from 300 bytes to 3,000, as a mark alone is over 800. `test_silent_homes.py` still has pages smaller than a mark.

## What is left

- A region keeps every log. It has since come to [store a step's answers together](cheaper-projects.md).
- In a fleet of one region with three dead trustees, no access can be ended until one returns or they are retired. A revocation could overtake the queue as the map does, but a disabling could not.
- Ready-made rows would save a site about 6 ms a second at 100 projects a second. Any change of the directory also makes a node check each cached token again.
- A copy that is sealed during a recount names no trustees. So a second loss while a dead site holds that recount up leaves the directory waiting for that site.
- Once no fleet can have 0.8.0's deposits, the search of the sites can go, with `--trust`. The map must then come from the operator alone.
- `NameClaim` is not deposited, so a region that reboots still waits for every other region.
- Trustees are the first sites of the nearest regions, so a few sites serve five regions each and most serve none.
