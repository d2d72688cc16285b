# Choosing a host

**Decision.** The scheduler scans once, and takes the emptier half of the hosts in turn. Once every host is over 75%
full, it takes the fuller half.

**Result.** At 40 hosts it costs 52 µs against a scan's 220, and writes half the keys of an index. At 97% full it
refused nothing, where spreading refused 8.9%.

## The problem

Transactions are serial at a site's leader, and one site must take 2,000 launches a second with their deletes.
That leaves 500 µs for everything a launch and its delete cost the leader. The choice also has to be exact: a
refusal while a host had room is a wrong answer.

## Options

`experiments/placement/compare.py` runs each on 144-core hosts with flavors of 1 to 16 cores. One run, on a busy
32-core AMD EPYC; the time is CPU for one launch and its deletes.

- **Scan** reads every host and takes the emptiest.
- **EmptiestByIndex** and **FullestByIndex** keep an index on free vCPUs.
- **RoundsThatNeverPack** scans once, remembers the emptier half, and takes those hosts in turn. Each is read again
  inside the launch, and a refusal always follows a full scan, so a stale hint costs time and never a wrong answer.
- **Rounds** does the same, but takes the fuller half once every host is more than 75% full.

| hosts | full | strategy | µs | keys written | refused | can double in place |
|---|---|---|---|---|---|---|
| 40 | 70% | Scan | 220 | 4.0 | 0.0% | 100% |
| 40 | 70% | EmptiestByIndex | 99 | 8.0 | 0.0% | 100% |
| 40 | 70% | FullestByIndex | 95 | 8.0 | 0.0% | 28% |
| 40 | 70% | RoundsThatNeverPack | 52 | 4.0 | 0.0% | 100% |
| 40 | 70% | Rounds | 52 | 4.0 | 0.0% | 100% |
| 40 | 90% | Scan | 223 | 4.0 | 0.0% | 97% |
| 40 | 90% | EmptiestByIndex | 99 | 8.0 | 0.0% | 97% |
| 40 | 90% | FullestByIndex | 100 | 8.0 | 0.0% | 22% |
| 40 | 90% | RoundsThatNeverPack | 53 | 4.0 | 0.0% | 96% |
| 40 | 90% | Rounds | 56 | 4.0 | 0.0% | 87% |
| 40 | 97% | Scan | 215 | 3.6 | 8.9% | 90% |
| 40 | 97% | EmptiestByIndex | 94 | 7.1 | 8.9% | 90% |
| 40 | 97% | FullestByIndex | 100 | 8.0 | 0.0% | 17% |
| 40 | 97% | RoundsThatNeverPack | 70 | 3.9 | 3.1% | 79% |
| 40 | 97% | Rounds | 86 | 4.0 | 0.0% | 50% |
| 400 | 70% | Scan | 1818 | 4.0 | 0.0% | 100% |
| 400 | 70% | EmptiestByIndex | 112 | 8.0 | 0.0% | 100% |
| 400 | 70% | FullestByIndex | 112 | 8.0 | 0.0% | 8% |
| 400 | 70% | RoundsThatNeverPack | 63 | 4.0 | 0.0% | 100% |
| 400 | 70% | Rounds | 63 | 4.0 | 0.0% | 100% |

"Can double in place" is the share of guests whose host has room for them to double. The others need a move to
resize, which costs two more instructions and a stop.

## What we got wrong

The first version only spread, on the guess that guests of at most 16 cores cannot fragment a 144-core host. The
experiment was meant to compare CPU, and its refusal column disproved that guess: at 97% full the site has 170
free cores, about four on each host, and refuses large flavors. Always packing cures that, but then at the usual 70%
only 28% of guests can grow where they are.

## Decision

Rounds that pack when the site is tight. It is a quarter of the scan's cost at 40 hosts and nearly flat in the
number of hosts. It writes half the keys of an index, which every replica would also pay for. The 75% threshold was
the first value tried and was not tuned.

Launches into a server group, batches and moves went on scanning every host, as we took them to be rare. One tenant can
make them common, so a scan now [stops at a window of 64](bounded-work.md).

## The rest of a launch

Counted under the simulator, with an address:

| Transaction | Keys written |
|---|---|
| launch | server, claim, host, address, quota rights |
| report of the boot | server |
| delete | server, claim |
| report of the removal | server, claim, host, address, quota rights |

Three things keep this short. Addresses are drawn at random, so there is no cursor to write. The `create` action
is read off the server, so a server that is only created and deleted has no history row; the price is that history
cannot be read after a delete. Ids sort by age, so servers need no index.

## Overcommit

A site's three ratios are 1 by default, so a guest has all that its flavor states. A higher ratio fits more guests on a
host, and lets them starve each other. We have not measured what real guests gain or lose by one.
