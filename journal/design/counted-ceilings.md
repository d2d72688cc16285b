# Counted ceilings

**Decision.** CI counts the bytecodes, messages, syncs and wake-ups of five jobs in the simulator, and fails when one passes its
ceiling ([how to run it](../../docs/internals/simulation.md#counted-ceilings)). It takes 21 s on three cores, and two runs give the same counts to the last function.

## The problem

On real processes, a server's life cost a site's nodes 48,000 bytecodes in 0.6.0, 68,000 in 0.7.0 and 76,000 in 0.8.0. No single change added
enough for a timed benchmark to show it, and a timed test would fail whenever its machine was busy.

## The first counts

These are of 0.8.0's paths, as the mean of seeds 0 to 2. The range is over four such sets of three seeds, and stands for
what an unrelated random draw can do.

| Job | Bytecodes | Messages | Syncs | Wake-ups |
|---|---|---|---|---|
| A life | 74,373 (73,857-74,373) | 23.9 (23.4-23.9) | 13.1 (13.1-13.4) | 61.0 (60.3-61.1) |
| A burst of 24 | 884,251 (881,535-887,631) | 204 (202-204) | 36.5 (36.5-37.5) | 202 (191-202) |
| A status read | 3,061 (3,053-3,064) | 1.89 (1.87-1.89) | 0 | 2.91 (2.82-2.92) |
| A page | 15,528 (15,459-15,534) | 3.83 (3.74-3.87) | 0 | 6.05 (5.95-6.37) |
| An idle second | 196,075 (196,075-196,807) | 82.6 (82.3-84.3) | 2.8 | 159 (159-162) |

The site's three nodes have 60,700 of a life's bytecodes and 53 of its wake-ups, where real processes show 76,000 and 94. The simulator has
no TLS, framing or `DirectoryDisk`, and it counts one wake-up for each piece of a thread's work, which really sleeps two or three times. So a target that was stated for real processes is not
met by reaching its figure here.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Whose work? | Every node's and agent's | Only the site's nodes: work that moved to an agent or a region would look like a gain. |
| Which code? | Skerry's, and the libraries that it calls | Only Skerry's: that is the same on every patch release of Python, but one `asyncio.wait` would count as ten bytecodes. |
| Timers | Each job runs in a fork of one warm fleet, and an idle fork is subtracted. | An idle rate from another stretch of time: a timer that rings once in 30 s would fall in one and not the other. |
| How long? | 20 s a job, on three seeds | 30 s took 30 s to run. One seed's bytecodes for a life varied by 0.5% even then. |
| Python versions | Bytecodes are compared on 3.11, which CI always installs. | A table for each version: whoever lowers one would need them all. |
| Lowering | Only when the gain is over half of the slack | Always: lucky runs would wear the slack away, until chance failed the check. |

The hash seed is fixed, the real clocks are replaced, the garbage collector is off, and syncs take 0.5 to 0.7 ms.
`tests/simulation/test_costs.py` plants a cost of each of the four kinds, and sees the check fail.

## Ceilings that were raised

| Count | From | To | The fix, and why it needs that |
|---|---|---|---|
| Idle messages | 85.9 | 90.5 | [The directory's beat](directory-beat.md) dates every copy once a second. Without it, a fleet that was read sent 7.7 times as many requests, and a large one could not recover from lateness. |
| A life's syncs | 13.65 | 14.7 | [A host syncs its archive](archives.md) before it obeys an order, so that a restore has that order's entry. A life has two orders. |
