# The figures of 0.5.0, beside 0.4.0's

**Result.** With a key on every launch, 100 real sites on one machine answer a launch in a median of 5 ms, as they do with no keys. 0.4.0 cannot carry that load there.
One site serves 1,081 to 1,722 launches a second where 0.4.0 is full at about 700, but held 700 at a p99 under 50 ms in only one run of three.

[Performance](../../docs/performance.md) sets these figures against their targets. This entry has every run. The machine is a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host.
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

In 0.5.0's second keyed run every kind of call was slow, and so was the load. The host made the machine wait for CPU about twice as long during that seed's runs as during the others', which may be the cause.

## One busy site

`benchmarks/hot_site.py --cores 6 --senders 9 --seconds 6 --go-on` at `1079435`, with seeds 511, 512 and 513. No answer was wrong. A rate is launches offered a second, and "refused" means that over 1% were.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| At 400: launch p50; p99 | 74, 28, 24; 493, 211, 213 | not run |
| At 700: served | 667, 698, 656 | 698, 714, 705 |
| Launch p50; p99 | 255, 144, 262; refused, 721, refused | 18, 18, 12; 211, 93, 27 |
| The site's CPU for a launch | 10.3, 7.3, 8.3 | 7.3, 7.4, 6.3 |
| kB of replies for a launch | 140, 134, 144 | 21, 20, 20 |
| At 1,000: served | not run | 995, 1,006, 996 |
| Launch p50; p99 | | 33, 20, 14; 238, 128, 57 |
| The site's CPU for a launch | | 7.5, 7.0, 6.0 |
| At 2,000: served | not run | 1,081, 1,722, 1,485 |
| Launch p50; a 429's p99 | | 1,023, 138, 162; 1,394, 276, 299 |
| Cores of the leader's process; of the site | | 0.90, 1.02, 1.01; 11.2, 12.0, 11.4 |
| The leader killed at 700: the pause, s | not run | 0.37, 0.18, 0.43 |
| Launches refused, of about 8,400; calls broken | | 898, 583, 606; 166, 127, 124 |
| A worker killed at 700: the pause, s; calls broken | not run | 0.03, 0.02, 0.02; 33, 26, 11 |
| Launch p99 in those 12 s | | 48, 75, 41 |
| Seconds that the machine's cores waited for the host's | 101, 14, 3 | 136, 28, 2 |

The last row covers each whole run, with its set-up, and 0.4.0's includes the runs below. The tails at 700 and 1,000 follow it.

The script's overload is twice the rate that was held, so it ran only on the third seed, at 1,400. Nothing was refused, and the launch p99 was 180. That is under the site's capacity, so it is no test of overload.

The run of ten minutes came before the third seed's. Neither of the first two had held 700, so it ran at 500. Nothing was refused, the launch's p50 and p99 were 11 and 25, the longest pause was 0.03 s, and the site used 3.8 cores.

## Races

`benchmarks/races.py` on 50 sites with 1% loss, at `1079435` and on the same seeds. Every count was exact. 0.4.0 was not run again, and [had taken 1.8 to 3.3 s](figures-of-0.4.0.md#the-other-targets) for the first.

| | Seconds |
|---|---|
| 1,500 launches race for 500 cores, until all are answered | 0.81, 0.60, 0.80 |
| The same 500 cores from one site | 0.52, 0.39, 0.26 |
| 50 launches race for a host's last ten slots, p99 | 0.20, 0.11, 0.11 |
