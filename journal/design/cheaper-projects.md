# What a project costs a large fleet

**Decision.** Replicated rows are compressed on the WAN. A region stores the answers of each step of the beat in one commit, and its sites' revisions in another. It deposits over links of its own.

**Result.** Among 250 simulated regions, 25 projects a second cost a region half of the CPU, a third of the wake-ups and a quarter of the bytes. A site's CPU did not change.

## The problem

On [5,000 real sites](time-at-full-size.md), 25 projects a second took about 100 cores of region nodes and 320 MB a second, which is 13 MB for each project.
The feed was the suspect, but it brings a site only 190 bytes for a project. The rest was replication, which the old benchmark left out, as its groups had one node.

- **Bytes.** A project's rows, with their keys and indexes, are 2.5 kB at a region and 1 kB at a site. They crossed the WAN as they were, to 1,000 regions' followers and to the far replicas of 3,500 hubs.
- **Commits.** A region committed each of its 30 ways' answers apart. Every change of the directory also moves each site's revision, which the site then tells its region, in a commit of its own.

## Measured

`python -m benchmarks.directory_changes --regions 250 --rate 25 100 --seconds 4 --seed 11`, once each, side by side on a shared machine. Each figure is for all nodes of the group, and includes its idle work.

| Projects a second | Group | CPU ms a second: before; after | Wake-ups | kB from the WAN |
|---|---|---|---|---|
| 0 | A region of five nodes | 12; 11 | 122; 127 | 14; 14 |
| 25 | A region | 65; 32 | 488; 172 | 325; 85 |
| 25 | A site of three nodes | 8.3; 8.4 | 55; 52 | 10; 5 |
| 25 | A hub's parent | 7.9; 9.2 | 47; 56 | 26; 10 |
| 100 | A region | 136; 80 | 724; 315 | 1,067; 231 |
| 100 | A site | 24; 22 | 93; 85 | 29; 24 |
| 100 | A hub's parent | 18; 20 | 52; 75 | 98; 33 |

A group's figures move by a fifth or more with the few projects that it happens to take or to be the home of. The real fleet's regions spent about six times the simulator's milliseconds.

| Each change by itself | Without it | With it | Measured on |
|---|---|---|---|
| Compression: a region's kB; a parent's | 312; 27.5 | 115; 10.5 | 64 regions, 25 projects a second. Its CPU does not show. |
| One commit for a step: a region's ms; wake-ups | 55; 424 | 37; 302 | The same |
| One commit for the revisions: Raft's messages a second at regions | 636 | 398 | 100 sites in 10 regions, 60 launches a second. Among 64 regions, chance hid it. |
| Links to the trustees: deposits that pass a far door, a second | 107 | 0 | The same. With the row above, regions went from 230 ms a second to 177, and sites from 1,070 to 1,000 with no change of theirs. |
| A batch is read once: ms to store 100 projects at a site; a region | 5.1; 9.7 | 2.9; 7.0 | Warm caches. It does not show in the first table. |

## Options

| Option | Verdict |
|---|---|
| Compress each entry in the store | Not built. It would spare the disks too, but changes their format, and every launch would pay for the test. |
| Send a large message as a pack, which 0.8.0 reads | A pack ends at 64 kB, and a second of 100 projects is 90. So each end of a WAN link now says its format at once. |
| Merge a step's answers into one transaction | One bad batch would then hold up every log. Writes of one turn share a commit anyway. |
| Wait a fixed time from a step's first answer | A region that is far from all others would miss the next step. It now stores at a fixed point of each step. |
| Tell no revision for a change of the directory alone | Not built. The region is the witness of a site that went back, and we did not show that this is harmless. |

## An unknown site

A mistyped zone, or an id with an unknown site's number, made its node catch up with every region. That is 250 far calls, and 503 while any region is down.
A site's record is homed by its name, and its number is a claimed name. So one or two regions are now asked. An admin's search for a host still asks them all.

## What is left

- **Sites are now the larger cost.** Each stores every project, for about 7 ms a second at 100 a second with warm caches, and 12 to 20 with cold ones. Only a partial copy would change that much.
- An idle region's leader spends 10 ms a second on its 66 questions and answers. Cheaper stamps halved their part of its profile, which did not show in the whole.
- Nearly every change reaches a region twice, as a question is held while the other way brings it.

## The start

A node that was catching up with the regions read every log's position 50 times a second. We estimate that at a tenth of a core among 250 regions, on each of 11,000 starting nodes.
It now looks again when its copy has changed, or after 0.25 s. As 250 simulated sites started, those looks fell from 13,787 to 1,871, and the start took no longer.

## The size

`directory/` and `identity/` have 10,214 lines, and were to end below 0.8.0's 10,056. We found no replaced mechanism that could go: what is left of each serves an upgrade from 0.8.0, an old backup or a promise.
