# The figures of 0.5.0, beside 0.4.0's

**Result.** With a key on every launch, 100 real sites on one machine answer a launch in a median of 5 ms, as they do with no keys. 0.4.0 cannot carry that load there.

[Performance](../docs/performance.md) sets these figures against their targets. This entry has every run. The machine is a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host.
The two versions ran in turn, and this version's generator drove both. Times are in ms.

## Keys on every launch, and on none

`benchmarks/family.py --sites 100 --kinds stated --keys all --warmup 15 --seconds 20`, and `--keys none`, at `eff7e31`. Each cell has seeds 501, 502 and 503.

| | 0.4.0, keys on all | 0.5.0, keys on all | 0.5.0, no keys |
|---|---|---|---|
| Launch p50 | none, (4,770), 1,808 | 5.1, 9.0, 5.0 | 5.5, 5.1, 5.4 |
| p99 | none, (17,501), 12,965 | 56, 102, 57 | 59, 52, 62 |
| p99.9 | none, (20,333), 15,835 | 208, 191, 208 | 213, 172, 202 |
| p99 with rights in hand | | 19, 74, 18 | 16, 17, 21 |
| Status p99 | none, (5,884), 3,984 | 5.9, 36, 5.2 | 7.1, 5.9, 9.0 |
| A launch through another site, beyond its round trip and wait, p99 | | 43, 128, 28 | 35, 28, 30 |
| A full page of 1,000, p50 | | 191, 206, 192 | 181, 178, 181 |
| Failed calls | none, (48,620), 18,818 | 0, 0, 0 | 0, 0, 0 |
| Cores | none, (22.7), 23.2 | 16.7, 18.5, 16.3 | 17.2, 16.5, 17.0 |
| WAN kB/s for a site | none, (223), 212 | 78, 77, 74 | 77, 76, 73 |
| The load's own lateness, p99 | none, (60), 77 | 1.4, 7.1, 1.0 | 1.9, 1.4, 2.2 |
| Wrong answers | none, **1**, 0 | 0, 0, 0 | 0, 0, 0 |

0.4.0's first run was stopped at its time limit of 165 s, so "none" means that it gave no figure. Its second had a wrong answer, whose text was not kept, so the figures in brackets do not count.
0.4.0 overloaded the machine, so its times show a collapse and not the cost of a key, which was [141 ms at 30 sites](honest-loads.md).

In 0.5.0's second keyed run every kind of call was slow, and so was the load. The host made the machine wait for CPU about twice as long as in the other two seeds, which may be the cause.
