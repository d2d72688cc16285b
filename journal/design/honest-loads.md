# Loads with keys, polls, and a fleet that is never whole

**Decision.** The bench, the family and the chaos run send keys and polls by default, beside one site that is cut and one that is not built.

**Result.** On this load 0.4.0 refuses every poll, and a keyed launch's median is 141 ms against 7 without a key. That is one run at 30 sites on an overloaded machine.
There is no figure at 100 sites.

## The problem

Every benchmark ran on a whole fleet, with no keys and no polls, so none could show a wait for an unrelated site.

## What was chosen

| question | choice | instead of |
|---|---|---|
| Which site is cut? | The run adds one, by the release that runs the lab. | The lab's last, which may hold a region's node, and would change the rates and the geography. |
| When is a listing whole? | When it names no more sites than one did before the load. 0.4.0 also names the unbuilt site. | Asking for the names on every page, which would change what a page costs. |
| How large is a poll's page? | 100 rows, through every `next` link. The first page is timed apart. | 1,000, which could not be compared with a first page. |
| What is a burst? | The generator marks its launches. | Guessing from their times, which misses slow bursts. |
| How is a poll checked under faults? | The rows that a chain of polls has gathered are checked as a listing. | Checking each poll alone, which would forbid a change to come in a later one. |

## 0.4.0 on the stated load

`python benchmarks/family.py --sites 30 --kinds stated --seed 201 --skerry ../0.4.0/.venv/bin/skerry`, with 30 s timed and no wrong answer. Other work kept the
32 cores at a load of 20 to 50, so the short times are too high. Times are in ms.

| figure | f9e2a47 |
|---|---|
| Launch p50; p99; p99.9 | 25; 279; 399 |
| Median with a key; without | 141; 7 |
| p99 of a lone launch; of one in a burst | 270; 296 |
| Through another site, beyond its round trip and its wait for rights, p99: a launch; a status call | 369; 38 |
| First page, p50 and p99; a full page of 1,000, p50 | 38 and 107; 235 |
| Polls refused | all |
| Listing age, p99 | 953 |
| Cores; WAN kB/s for a site | 6.0; 126 |

## What went wrong

The runs at 60 and 100 sites never began. The load's newer code published the unbuilt site from a register that 0.4.0 had written, and looped for ever, because the register
knew a group by its stored text and a field had been added. An operator who upgraded with an unpublished change would have met the same loop. It is mended.

## What the stricter chaos check found

- With a site cut throughout, every listing that found nothing got 503 for good, once all index nodes had restarted.
- A poll at a site that had just healed did not list again the servers that earlier polls had given as `UNKNOWN`.
- A poll at a site that had just been cut was answered, naming every other site, and no later poll made up for it.
- A tenant at its limit got 503, naming a healthy site, when two leaders died during one wait.

The check excuses a 429 on a machine that is under 15% idle, so a run on a busy machine says little about shedding.
