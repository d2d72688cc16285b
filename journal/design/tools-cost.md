# What a launch from real tools costs

**Result.** On six real sites, the tools' load takes 1.7 to 1.8 times the cores of the plain one, and 1.9 to 2.1 times its WAN bytes. It took 2.1 and 2.5 times. The targets are 1.5 and 2.
A launch that moves its port fell from 944 ms to 108 at the median, and a Terraform plan of 200 resources takes 9.8 s.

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

Edits were timed on six sites in three regions, on two cores of a crowded machine. The targets are one exchange for a rule and 10 s for the plan.

| | A rule's median at the nearest site; the farthest, ms | A first launch to ACTIVE, at worst | A plan of 200 resources, ten at a time, s |
|---|---|---|---|
| Before | 359; 1,131 | 396 | 25.8 |
| After, with [the directory's marks](directory-at-the-trustees.md), two runs | 216 and 253; 1,426 in both | 390 and 393 | 22.4 and 23.2 |

### An edit asks for its confirmation as it is sent

An edit took three round trips to its region in turn: the change, the wait for the directory's mark, and the reading of the log. The second now goes out beside the first, and its answer has the log.
This pair ran side by side on eight cores, once, with six sites in three regions.

| | A rule's median at each site, ms | The plan, s |
|---|---|---|
| Before | 291, 406, 411, 441, 651, 768 | 17.6 |
| After | 249, 325, 340, 367, 421, 478 | 9.8 |

It is still one deposit more than an exchange. Without the mark's, a change that was answered could not be read while its region is dead.
We first meant to put the log into the change's own answer. But that is made before the change is confirmed, and a change of the fleet map may overtake it.

A region leaves the log out once its site lacks over 24 entries. We first read all of it for each edit, to find that it was too long.

### On 30 sites

`--load 0.2` ran for 30 s on 30 sites of eight hosts, on seed 631 and eight cores of a busy machine. Each row is one run, and they were minutes apart. No answer was wrong.

| | Cores | WAN MB | A launch that moves no port, p99, ms | One that moves it, p50; p99 | A new port, p50; p99 |
|---|---|---|---|---|---|
| Plain | 2.06 | 19.4 | 110 | | |
| Tools | 3.67 | 39.8 | 114 | 82; 459 | 5.5; 428 |

An earlier run of the tools' load failed in its set-up, where the bench repeated the making of a subnet that had landed. We did not find out why that first call had no sure answer.

### Where the rest goes

Six such labs ran side by side on seed 621, each once, with one part of the load left out.

| Load | Cores | WAN MB |
|---|---|---|
| Tools | 0.87 | 7.7 |
| Without logins, nearly all of which are a node's first for that user | 0.78 | 6.9 |
| Without ports that are made first | 0.79 | 5.3 |
| Without hosts' filters | 0.83 | 8.1 |
| Without look-ups | 0.85 | 7.2 |
| Plain | 0.51 | 3.8 |

So no part is over a quarter of the difference, and a third of it is in none of these.

Four further cuts **showed no gain on real processes.** A server's change wakes only its own host's filters, a replica follows claims in place of reading them again, a move makes no second exchange at its old site, and one count says whether blocks run low.
The last took 4% of the tools' extra time in a simulated profile, and the third was 0.03 of 0.22 exchanges for each launch. They came together with [the telling of ports](ports-of-a-silent-site.md), which costs some.

| Tools beside plain, on seeds 611 and 612 | Cores | WAN MB |
|---|---|---|
| Before | 0.95 and 0.56; 1.02 and 0.58 | 6.5 and 3.4; 7.2 and 4.2 |
| After | 1.00 and 0.56; 0.96 and 0.53 | 7.4 and 3.5; 7.9 and 4.1 |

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
| Make a deposit smaller | Each takes 3.7 kB on the WAN for 0.7 kB of rows, as its seal has a certificate and two hashes of 384 bytes. Deposits are a third of the tools' bytes. |
| Let a deletion of a moved port, and a block's top-up, wait for the next exchange | They are 0.11 of the 0.26 exchanges. Top-ups should fade in a longer run. |
| Let a site's nodes share a password that one has checked | First logins take 0.09 of the 0.36 further cores. A login's key would then cross the LAN. |
| Grant a first block ahead of a first port | A new port's p99 is one exchange, as over 1% are their site's first. |
