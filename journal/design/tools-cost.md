# What a launch from real tools costs

**Result.** On six real sites, the tools' load takes 1.7 times the cores of the plain one, and 2.0 times its WAN bytes. It took 2.1 and 2.5 times. The targets are 1.5 and 2.
A launch that moves its port fell from 944 ms to 108 at the median.

## On real processes

`skerry bench --tools --load 0.4 --whole` ran for 25 s on six sites of eight hosts, with 1% loss, on three cores of a shared machine. No answer was wrong. Each row is one run.

| Seed 502 | Cores | WAN MB | p99 of a launch that moves no port, ms | One that moves it, p50; worst | A new port, p50; p99 |
|---|---|---|---|---|---|
| Plain | 0.53 | 2.99 | 102 | | |
| Tools, before | 1.13 | 7.59 | 82 | 944; 1,119 | 5; 369 |
| Tools, with the first five changes below | 0.90 | 5.94 | 44 | 108; 224 | 4.5; 238 |

| Seed 501 | | | | | |
|---|---|---|---|---|---|
| Plain | 0.52 | 3.68 | 38 | | |
| Tools, with the first three | 1.06 | 7.24 | 29 | 204; 441 | 5; 455 |

A run has about 370 launches, so its p99 is its fourth slowest. The old code's run of seed 501 shared its cores with other work, and is left out.

Edits were timed on six sites in three regions, on two cores of a crowded machine. **They miss their targets,** which are one exchange for a rule and 10 s for the plan.

| | A rule's median at the nearest site; the farthest, ms | A first launch to ACTIVE, at worst | A plan of 200 resources, ten at a time, s |
|---|---|---|---|
| Before | 359; 1,131 | 396 | 25.8 |
| After, with [the directory's marks](directory-at-the-trustees.md), two runs | 216 and 253; 1,426 in both | 390 and 393 | 22.4 and 23.2 |

## Each change by itself

These are for each launch, in [the simulated fleet of 16 sites](far-ports-on-demand.md#each-change-by-itself), with one seed. Each row adds to the one above. The machine's speed varied, so CPU compares only within a pair that ran side by side.

| | Exchanges | WAN kB | LAN frames | A moving launch, ms: accepted; ACTIVE | CPU, ms |
|---|---|---|---|---|---|
| A plain launch | 0 | 3.5 | 26 | | |
| Before | 0.38 | 11.9 | 55 | 1,154; 1,164 | 25.4 |
| [A launch pulls its port](moved-ports.md) | 0.34 | 11.8 | 55 | 104; 621 | 25.6, beside the row above |
| Moved ports leave the plan | 0.30 | 10.6 | 55 | 101; 616 | 18.9 |
| Hosts get only the projects that changed | 0.30 | 10.6 | 48 | 105; 607 | 16.2, beside the row above |
| A new port is made at its endpoint, and sites read edits | 0.29 | 10.2 | 48 | 92; 587 | |
| An arriving port needs no second exchange | 0.26 | 11.0 | 47 | 92; 561 | |

The last row also has the directory's new marks at the trustees, which is the likely cause of its bytes. This load makes no edits, so reading them gains nothing here. `tests/networks/test_read_additions.py` shows that a rule now costs its sites no statement.

**Filters.** A replica keeps what it has worked out for each machine, and looks again only at the projects that have changed. It sends those alone, and confirms that it is current once a second, not at each poll.
The feed's share of a simulated profile fell from 20% to 11%, and it is under 3% of real site nodes.

**Edits.** The directory says since which version a site must state its share. Limits, closings, removals, renames and overdrafts move that. Any other edit is read, which costs the region no commit.

**A new port** went to the nearest site that used its network. Most launches go to their endpoint's site, so that port then moved back. It also cost a read at the region.

## What failed

- Without the endpoint's explicit calls, a frozen port waited for its site's own loop. That paused for up to 2 s between exchanges that had all succeeded, so 10 of 590 racing launches got 503. A new freeze now ends the pause, and the same run had none.
- A group's deletion at first made a site that had only read the plan exchange once more. A closing mark only ever comes by an exchange, so that is not needed.

## What stands in the way

| Next | The measurement |
|---|---|
| Answer an addition once it is deposited | It still waits for the directory's mark, and then for its site to read that, which we take for most of the plan's 22 s. The answer would have to bring the new names to the node and its workers. |
| Make a deposit smaller | Each takes 3.7 kB on the WAN for 0.7 kB of rows, as its seal has a certificate and two hashes of 384 bytes. Deposits are a third of the tools' bytes. |
| Let a deletion of a moved port, and a block's top-up, wait for the next exchange | They are 0.11 of the 0.26 exchanges. Top-ups should fade in a longer run. |
| Count first logins apart | Worker threads took 18% of the busiest site nodes, mostly to hash passwords, which a longer warm-up ends. |
| Grant a first block ahead of a first port | A new port's p99 is one exchange, as over 1% are their site's first. |
