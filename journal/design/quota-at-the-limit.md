# A giant over its limit gets 403s, on slow leaders too

**Decision.** No step at a holder walks its waiting launches (`quota/waiting.py`). A swamped leader skips old asks (`quota/mail.py`). In a pooled project each note says how far behind its
sender is, and the others then ask and count less often (`quota/pace.py`). After three counts in a row, nobody asks a neighbouring depot.

**Result.** In the event model at 300 sites, the load `over` got no 503 on four seeds, where one had 194. A 403's p99 is 1.3 to 2.4 s, so **the target of 1.2 s is missed**.
On idle cores with no stalls it was 1.1 s. The other tenants' p99 was 191 ms beside that giant, and 183 beside one with room.

Figures are modelled, in ms, and each is one run of `experiments/quota/giant.py`. Seeds 1 to 3 and 204 were tuned on, and 205 was looked at once. Runs marked † were made before the last change, which is under "What failed".
That includes the two figures above for idle cores and for others. Small changes of code reshuffle a run, and can move a p99 by half.

## The problem

[Pools](quota-pools.md) left a giant with a fifth of its launches refused collapsing on some seeds. On 204 one depot was a slow leader. Each of its steps walked its line about eight times, so a long line made it slower, and so longer.

To find the next limit I added `flood`. It has 600 launches a second, of which four in ten must be refused. Its centre, its ledger and a third of its depots are slow, and it may begin unpooled.

## What each change gains

| `over`, seed 204 † | 503s | 403 p99 | The busiest leader, % |
|---|---|---|---|
| Before | 194 | 6,642 | 100 |
| **The line kept by size** | 0 | 1,590 | 86 |
| Everything | 0 | 1,636 | 75 |

| `flood`, seed 2, for 15 s † | 503s | 403 p99 |
|---|---|---|
| The line kept by size, alone | 3,368 | 7,600 |
| Everything but skipping old asks, for 20 s | 4,449 | none came |
| Everything but pacing by lag | 9 | 6,024 |
| Everything but leaving the neighbours alone | 5 | 7,235 |
| **Everything** | 0 | 3,730 |

Without skipping, the first centre had 1,600 notes unread by the time that the project was pooled, and the next nearly as many. Those asks were long repeated, and took longer to read than a launch waits.
A late answer to a census now counts for the rounds that have ended, and a depot that is behind waits longer for its readings. Neither was measured by itself.

| As shipped | 503s | 403 p99 |
|---|---|---|
| `over`, seeds 203; 204; 205; 206 | 0 | 1,625; 1,710; 2,370; 1,317 |
| `flood`, seeds 2; 207 | 0 | 5,946; 3,668 |

On 205 the centre is a slow leader. `flood` had little margin in its first five seconds, and got 503s if it began unpooled, until [three later changes](../bugs/flood-before-pooling.md). At 1,000 sites `over` had no 503 and a 403 p99 of 2,984 †, with a leader that was always busy.

## Why 1.2 s is missed

A true 403 needs a reading of nearly every site, made after the launch came, and then a later one that finds the rights in flight spent. The model stalls a leader somewhere about once a second, for up to 0.9 s.
With four crossings of the fleet, I estimate a limit of about 1.3 s there. Rounds twice as frequent would save about 0.2 s, and the centre is already 60% busy.

## Many tenants at their limits

Ninety tenants on 300 sites are too slow to model. `--crowd 30 --sites 60` gives each site about as many to answer for.

| The crowd | 503s | 403 p99 |
|---|---|---|
| Seed 1, where a census ignores the lag of those that it reads | 31 | 4,699 |
| Seed 1, where it does not † | 1 | 6,624 |
| **Seed 207, as shipped** | 0 | 1,329 |
| Seed 207, on leaders at twice an idle core's cost, and not five times † | 0 | 885 |

It costs about 30 notes a launch, as each tenant reads all of its sites up to four times a second.

## At 5,000 sites

| The giant's wait, p99, on seed 211 for 20 s | 9% spare | 3% spare |
|---|---|---|
| Before | 187 | 331 |
| **As shipped: a depot asks two others** | 193 | 318 † |
| It asks up to 16, by their likely pools (`ask-many-depots.patch`) † | 114 | 858 |
| The same, taking each pool to be three times as large † | 137 | 793 |
| Target | 60 | 150 |

A pool there holds about 45 servers, so a large burst needs ten. But asking many drained them all when little was spare, and a census of 5,000 sites followed.

Urgent notes go straight to their site as datagrams, so the nearest holder by round trip is still the right one in a large fleet. The model now sends all other notes through two regions' doors.

| What grew with the fleet | Now |
|---|---|
| A census that missed rights asked every site. | Above 500 sites it asks those that it knows and the depots. The recount that follows finds any other. |
| The ledger listed all accounts in each answer to a census. | Not for a pooled project. |
| Each deal listed the fleet, and the map sorted every site. | The list is kept, and only large sites are sorted. Hubs are no depots where a region has a large site. |
| Every leader has the whole map of idle rights. | Unchanged: an estimated 15 MB at 50,000 projects. |
| A pooled census reads every site by name. | Unchanged. |
| A recount reads its accounts, and rewrites its list of holders, for each statement. | Unchanged, and quadratic in a project's holders. |
| A new project of 20 servers costs 166 notes and 34 changes of the map, at 26 sites. | Unchanged. |

## The eight kinds on leaders that take time

Before these changes, on seed 211, beside a giant with room: `roomy` 82, `mixed` 98, `tight` 169, `bursty` 101, `drift` 187, `clustered` 177, `wide` 164 and `large` 84. The mean is 133, against a target of 80.
All but `roomy` ran for only 15 s, from 10 s after a fill, so they are cold. Later `tight` gave 183 that way, and 147 with free steps. So leaders' time adds about a quarter, and the rest is not its doing.

## What failed, and wrong guesses

- I expected a depot to need to hand its region on. A cheaper step and pacing were enough.
- A depot that read its sites for one count at a time while it was behind gained nothing (`one-count-at-a-time.patch`).
- A leader first gave its raw lag, so one stall slowed its region for seconds. It now gives no more than the time for which it has been behind.
- **The last change.** A heard lag of up to 1 s was first kept for 10 s, and slowed a census by twice itself. With two depots asked, `flood` then got 27 503s from too few rounds. It is now at most 0.5 s, kept for 2.5 s, and counts once.
- Leaving the neighbours alone after two counts took the p99 at 3% spare to 235 on seed 201. After three it is 187, where it was 174.
- Letting a depot's answers stand in for its asks halved those asks, and left the 403s no faster.
- Greeting only the holders on the map, and not every depot, saved a new project no notes.

## What is left

1. A giant at its limit, and a crowd, have [run on 100 real sites](time-at-full-size.md#100-sites-tenants-at-their-limits-and-real-tools), but not on 300.
2. At 5,000 sites, let a depot ask each neighbour for only its part, and count the stocks before a census.
3. A site could answer the counts of many projects in one note, and the centre could take a region's use as one sum.
4. Let a small project's rights rest at fewer sites, and keep the map of idle rights at fewer leaders.
