# Whole copies, made cheap

**Decision.** A fleet of any size has about 30 whole copies of the index, and [no fleet is split](split-index.md) any more. No page, poll or round visits every site.
The streams keep their digests, and there is no numbered log and no native table.

**Result.** By `verification.scale`, all index nodes together run 12 million lines a second at 1,000 sites, where they ran 33 million, and 19 million at 5,000, where they ran 87 million.
On 1,000 real sites the index took 22 cores, where it took 44, but its 30 loops were then 72 to 90% busy and refused many listings. Polls were two fifths of that, and [their fix](#polls-that-fall-behind) has run only in the simulator.

## The problem

[On 1,000 real sites](time-at-full-size.md) the index took 44 cores in 90 nodes. Splitting it had tripled the nodes, and every site's pushes, but each node still tracked every site.
A study's prototype, with a numbered log of opaque rows in a native table, took 12% of a core for a whole copy at 5,000 sites.

`benchmarks/index_peak.py` could not show such a fleet, as its six nodes each collected a sixth of the sites. It now runs two real nodes among 28 that only publish, each with its true share of sites and reads.

## Each change

These are sampled profiles of one node at 5,000 sites and the whole peak, with a tenth of the rows, in CPU ms a second. Each is one run, on a machine whose other cores were full, where the same work varies by a third.
The room for graves was cut to 8 MiB, so that they are trimmed within the run, which also makes more polls look for losses.

| Work | Before | After | The change |
|---|---|---|---|
| Taking in pushes | 215 | 168 | Quiet sites travel as columns and are dated in groups. The usual update takes a short way. |
| Trimming graves | 77 | 36 | A heap of sites, in place of a walk over all of them each round |
| A poll's search for lost graves | 44 | 75 at first | It scanned every copy, as any project's loss stirred all. Each project now has its own time. |
| A page's ages | 25 | 16 | No copy of every watermark, and a heap for the oldest |
| The fleet's time | 7 | under 4 | Readings are stored as offsets |

With a tenth of the sites cut, the same node took 575, and most of the rise was lists of silent sites that each page made several times. Those are now kept in order. At 1,000 sites such a cut now raises a node from 36% to 39%.

**Many sites in a pull.** A node pulled one site at a time, two to a link. With whole copies at 5,000 sites it was still catching up after 30 s in `verification.scale`. A pull now takes up to 64 small sites along.

**A heal.** In a real run's profile, every peer offered every site, and each offer cost as much as there were peers. A node now keeps three offers of a site, queues it at about one peer in eight, and compares only the sites that have newly begun to lag.
The benchmark showed no gain from this (455 before and after), so it rests on that profile. I first queued each site at only the first three peers, and a restart at 1,000 sites then took 5.5 s in place of 2.5.

**Relics.** One poll in 23 got 400 at 300 real sites, because the index keeps 150 s of the peak's deletions, and a small tenant polls less often than that. A tenant deletes about 20 servers between two polls whatever its size.
So a node keeps each project's last 200 graves after their sites' copies have dropped them. That gain is reasoned and tested, and not measured under load.

**Room.** A push says what is free on the site's emptiest host, and a search that has tried three regions asks the index before all the rest. In the test, 4 regions of 12 are asked. It costs a server's life 0.2% more bytecodes.

## Why no numbered log

Sites and index nodes of 0.8.0 must be fed and followed during an upgrade, and that takes all of `streams/`: subscriptions, digests, pulls and late projects. A log would have been a second mechanism beside it.
A log lets a quiet site go unmentioned. Sending its digest instead costs about 11 bytes and half a microsecond, and needs no rule for a missed batch. Late projects, which keep a bulky tenant from ageing the others, restores and the saved files also stay as they were tested.

## Polls that fall behind

On 1,000 real sites with slow machines, 13% of polls got 429, and `News.among` was the largest item in the profile. A block remembered only the rows that the latest poll had needed.
So each page of a poll with an earlier time read its whole project, took longer, and left that poller further behind. My benchmark had missed this, as its nodes were never full.

A block now keeps each recent row's arrival and stamp, a minute further back than any poll has asked, with the greatest of each and a bitmap of its sites. A calm block is passed with two comparisons.

| 1,000 sites, 400,000 servers, work slowed four times; one run each, side by side | Before | After |
|---|---|---|
| A node's core | 89% | 81% |
| CPU ms a second in polls, before slowing | 60 | 32 |
| Pages refused, of about 3,600; polls, of about 180 | 78; 5 | 0; 0 |
| A whole poll's p99 in the last period, ms | 10,653 | 2,236 |

Unslowed, both took 20 to 21%. A later run that was slowed three times, on fuller cores, was at 79% and refused half of its pages when a tenth of the sites were cut. So a node that is that full still has no room for a fault.

## A real lab

Eight sites in four regions ran their share of the peak for 40 s, with 1% loss, one more site cut, and a region's node frozen for 2.5 s seven times. This is one run of each build's own bench, on five crowded cores.
It shows that nothing broke, and no gain, as so small an index is idle. No poll was refused, and no answer was wrong.

| | 0.8.0 | Now |
|---|---|---|
| A listing's age, ms: p50; p99 | 652; 2,322 | 639; 2,122 |
| A whole poll, ms: p50; p99 | 31; 240 | 36; 252 |
| Region nodes' cores | 0.25 | 0.27 |

`verification.record --profile index --regions 3` held over 21,310 calls and 26 faults, before the change to blocks.

## What stands in the way

1. **Cache misses.** A change touches about 30 objects: its site's rows, its project's shelf and block, arrivals, graves and the file of tenants. It takes about 30 µs here, where the prototype's table takes 4.
   Framing rows in C would save only about 3 points of the core. The gain needs one native table that holds rows by id, by site and by project, with a stamp for polls, in place of `SiteCopy.rows` and the shelves.
2. **A large poll is many pages.** Each page of 100 is a round trip and a turn at the index, so the largest tenant's polls take seconds. Endpoints should fetch later pages 1,000 rows at a time.
   At a heal, a node that is still pulling says that it is behind, and its endpoints then ask up to three others, which multiplies the load.
3. **Links.** An index node has 1,089 at 5,000 sites of three nodes, as each site's node keeps one to both nodes of its nearest index. Keeping one would send all of a dead node's sites to dial its neighbour at once.
4. **Messages.** Of about 1,000 a second, 417 are sites' pushes. The earlier rise from 842 to 994 was not explained, and its design is gone.
5. **The package is larger,** at about 10,270 lines against 9,886. The code for fleets that 0.8.0 split is about 400 lines, and the adapter for its polls 90. Both can go once no such fleet must be upgraded in place.
6. **A 409 still asks every site,** and so is a 503 while any is silent. A summary could stand in only if it were an upper bound as of its watermark, which means reading the hosts every round.
7. **The doctor asks every group.** Its findings in each push would cost every idle site for a rare command.
8. **Stored ports and floating addresses are not in the index,** so a dead site spoils the lists of the projects that have any there, and an admin's. They need to be rows of a second kind, with their own graves.
