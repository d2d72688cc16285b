# The figures of 0.3.0

**Result.** At 300 sites, 0.3.0 gave no wrong answer in three runs of ten minutes. It missed its targets for the
launch's p99, at 65 to 73 ms against 50, and for cores, at 49 against 24.

This was the manual's page on performance until 0.4.0, and is kept as it was written. It has the only runs of ten minutes, of 1,000 real
sites and of an hour's churn. Its pools, links and index have since been replaced. [Performance](../../docs/performance.md) has today's figures.

## The machines

All are AMD EPYC virtual machines on shared hosts. Twenty and One run Debian's Python 3.11.

| Name | What |
|---|---|
| Twenty | Twenty of 8 cores (CPU family 26), with a site's replicas on different ones. Each also sends a twentieth of the load, over HTTPS, and runs the [relay](../../docs/reference/lab.md#the-wan) that adds delay and loss. Their network is a software tunnel, with a round trip of 1-2 ms. |
| One | 32 cores of that family, with one virtual disk. |
| Older | 32 cores of family 25, which ran nothing else, with a plain shared build of Python 3.11. |

```sh
# Twenty: `skerry lab create --sites 300 --loss 1 --machines ...`, `skerry lab up --machine K`, and on each
skerry bench --seed S --parts 20 --part K --start-at T --warmup 40 --seconds 600 --keep --json part-K.json
skerry bench --combine part-*.json
```

## At the peak

Three runs of ten minutes at `cfcbcf8`, at the same time on three sets of Twenty, each with a new workload and geography (seeds 46001 to 46003). No answer was wrong and
no call failed. Times are in ms. A row is met only if all three met it.

| | Target | Measured | |
|---|---|---|---|
| **Launch at its own site, p99** | under 50 | **73.0, 64.7, 65.4** | missed |
| p50 | under 3 | 9.2, 8.9, 9.0 | missed |
| p95 | under 10 | 26, 25, 25 | missed |
| p99.9 | under 600 | 550, 534, 545 | met |
| With rights in hand, p99 | under 10 | 28.5, 27.7, 27.4 | missed |
| Launches that wait for rights | under 3% | 3.9%, 3.8%, 3.7% | missed |
| That wait over 100 ms, as for another region | under 1% | 0.88%, 0.84%, 0.80% | met |
| With a tight quota, p99 | | 614, 602, 646 | |
| Refusals while there was room | under 0.1% | 0 of 3.6 million | met |
| Through another site, beyond its round trip, p50 | under 10 | 14.6, 14.0, 14.3 | missed |
| p95 | under 50 | 51.9, 51.4, 50.4 | missed |
| From acknowledged to seen ACTIVE, p99; first poll at 25 | under 100 | 48, 48, 47 | met |
| Status at its own site, p99 | under 10 | 15.0, 14.4, 14.2 | missed |
| First page of the largest tenant, p50 | under 50 | 42, 41, 40 | met |
| p99 | under 300 | 153, 148, 138 | met |
| Listing age, p99 | under 1,500 | 1,261, 1,261, 1,300 | met |
| Greatest age | 5,000 | 2,080, 2,807, 3,429 | met |
| **Cores of nodes and agents** | 24 | **49.2, 48.6, 48.6** | missed |
| Cores of the load; of the relays | | at most 8.5; 2.6 | |
| Lateness at p99 of the load; of the relays | | at most 4.3; 1.4 | |
| Launching the long-lived VMs | 5 minutes | 27 s, 26 s, 25 s | met |

### The same machines can be faster

Twenty's hosts are shared. Version 0.2.0 and its predecessors were measured some hours earlier, and 0.2.0 again just after the runs above, on the same machines and seeds as the first two.

| | Launch p99 | p50 | Status p99 | Listing age p99 | Cores | Cores of the load itself |
|---|---|---|---|---|---|---|
| `4053bc7`, just after | 73.7, 68.7 | 9.4, 9.2 | 14.9, 13.6 | 1,353, 1,353 | 50.0, 49.4 | 8.5, 8.2 |
| `4d52bb5` three times and `cd26069` once, earlier | 47.9, 48.9, 47.9, 65.4 | 4.8-5.4 | 7.0-7.6 | 1,313-1,572 | 31.4-33.3 | at most 5.8 |

So the rise is the machines', and 0.3.0 is 1.5% cheaper than 0.2.0, which two pairs cannot tell from noise. On the faster machines the targets for status and for launches through another
site were met too. Three more runs there, at `9c237d8`, had a launch p99 of 48, 123 and 59.

### What sets the p99

About 0.85% of launches fetch rights from a far ledger ([why](quota-policy.md)), and 3% from their region's pool. On the faster machines a loan from the pool
just fits in 50 ms, and the p99 is met only if little else is slow. On the slower ones many take 50 to 70 ms, and 1.9 to 2.2% of all launches are over 50. Runs of two minutes or less vary
more, from 35 to 183 ms in smaller fleets.

The other misses of latency are mostly the tunnel's. With 30 sites on One, p50 is 1.5 ms and p95 is 4.2. The CPU goes to
running mostly idle processes on [cold caches](cold-paths.md); a site's node uses 0.03 to 0.04 of a core. Where many nodes share a machine,
[huge pages](cold-paths.md#a-second-search-for-whole-pieces-of-work) saved 7-10% in five runs of 10 sites. That needs a preloaded library, and no figure here uses it.

## The other targets

At `4d52bb5` or `9c237d8`, unless a commit is named. The scripts are in `benchmarks/`.

| | Target | Measured | Command, machine | |
|---|---|---|---|---|
| An idle site | 1% of a core, 100 MB a node, 10 kbit/s | 0.6%, 51 MB, and 7.3 kbit/s in 9 messages, or about 11 with TCP's and IP's headers; means of one empty fleet of 100 | `/proc` and the relay's counts, One | met, but for the headers |
| One site alone | 2,000 launches/s, p99 under 50 | p99 12, 14 and 20. It saturates at 4,400 to 5,000. [On slower machines](#one-site-on-slower-machines) it does not hold | `bench --load 300 --no-reads --follow 0.05 --seconds 20`, One | met only on the faster machine |
| 500 cores from 50 sites | exactly 500, in 2 s | exactly 500, in 1.6, 1.8, 1.8, 2.1 and 2.2 s on Twenty and 1.3 and 2.3 s on One, then all 500 from one site. The client's 1,500 handshakes are left out, and added about 3.5 s at an earlier commit | `races.py` at `cfcbcf8` | missed in three runs of seven |
| 300 sites race for a host's last slots | each filled once, p99 under 1.5 s | each filled once, p99 1.40 and 0.32 s. Counting handshakes, an earlier commit took 1.54 s on several machines | `races.py` at `cfcbcf8`, on an empty fleet of 300 with its data in memory, One | met |
| A leader killed at peak | nothing lost, no error elsewhere, writes in 1 s | nothing lost; three reads broke with their node; the hottest site's slowest launch took 963 | `failures.py` at `cfcbcf8`, Twenty, one run; [189 more kills](final-check.md) | met |
| 5% of sites cut for 60 s | they serve; others within 2x; fresh in 10 s | cut sites' launch p95 40, though over 1% were refused for lack of rights; others' p99 95 before and 69 during; listings whole after 9 s | the same run | met |
| One tenant floods a site | others within 2x | 1.2x, 1.2x and 1.5x of 3 ms on a new site; 2.7x, 5.2x and 1.9x just after the load of 2,000 launches/s | `pressure.py flood`, One | missed in two runs of six |
| Twice a site's capacity | goodput over 80%, quick 429 | 97-100%; a 429's p99 is 86-92 | `pressure.py overload --rates 4000 5000 9000 --seconds 5`, One, three runs | met; not always [further past it](#one-site-on-slower-machines) |
| 1,000 sites | cost a site within 25% | held for two minutes with no wrong answer, at 21% more CPU a site than 300. Launch p99 344; memory, links and WAN bytes grow by more | `bench` at `54376d4` on 64 machines like Twenty's, one run | met for CPU |
| The store beside etcd | half the CPU and write p99 | [under a quarter of the CPU, but 0.55-0.62 of the p99](earlier-figures.md#the-store-beside-etcd), against etcd 3.4 | `experiments/etcd`, One, three runs | p99 missed |
| Memory and disk under churn | level in an hour | Files level at about 295 MB from minute 41, when the audit trail reaches its cap. A site's node grew from 107 to 117 MB over 3.6 million launches, 3 MB of it in the last 20 minutes. No answer was wrong, but 2,649 calls got 429 and the launch p99 was 79 | `churn.py --minutes 60 --load 50` at `752b320`, three sites on One beside other heavy work, one run | met for disk; memory still creeps |
| Starting 300 sites on one machine | 2 minutes | 23 s | `lab up`, with its data in memory, One | met |

![Launch latency through a leader's death and a cut](failures.png)

That plot is of an earlier run, on the faster machines.

![Launch latency against load](latency-by-load.png)

That plot has one run of 30 s a point, on One, each with a new seed.

![Cost for each site against the fleet's size](cost-by-size.png)

That plot has one run of two minutes a point, with about 15 sites on each machine like Twenty's, at commits from `8163f0a` to
`9c237d8`. A region node's memory, the WAN's bytes and the connections all grow with the fleet, because each region indexes every VM
and each pair of sites that talks keeps a link. `benchmarks/plots.py` draws all three.

### One site on slower machines

`4d52bb5`, from the time of the single-site figures above, was run in turn with `5c452f6` on Older, and on another machine like One where etcd needed 1.7 times the CPU. Neither commit holds 2,000
launches a second there. The commands were those above, with a warm-up of 5 s, floods of 5 s, and two rates for the overload: 2,500 and 5,500 on the first machine, 3,000 and 6,000 on Older.
The first machine also held the workers of an interrupted load, which used about four minutes of CPU in all.

| | Slower One, `4d52bb5` | `5c452f6` | Older, `4d52bb5` | `5c452f6` |
|---|---|---|---|---|
| Launch p99 at 2,000/s, in s | 0.2, 4.6, 6.0 | 4.3, 11.8, 11.7 | 11.0-12.0 | 10.1-12.2 |
| Best goodput, launches/s | 2,760, 2,147, 2,053 | 2,234, 1,901, 2,196 | 2,076, 1,990, 1,813, 1,840 | 1,712, 2,001, 1,707, 2,049 |
| Share of it at 2 to 3.5 times the load | 73-100% | 89-100% | 78-88% | 78-88% |
| Others' p99 beside a flood | 1.6x, 1.9x, 2.4x | 1.6x, 2.2x, 1.9x | | |

The later commit's goodput is 3% lower at the median on Older, inside the runs' spread; a small loss is not ruled out. One more set at `5c452f6` on the first machine, with the full commands,
gave a p99 of 3.3 s, floods of 3.7x and 2.6x, and 55% of 2,685 launches a second when 9,000 were offered.

## Against the baseline

The baseline and `5c452f6`, three times in turn on Older, with new seeds. Each ran its own load generator; only the later one
fills hosts and connects ahead of a burst. The baseline's first run collapsed, and its bench reported 33 wrong answers.

```sh
skerry lab up --sites 100 --loss 1 && skerry bench --warmup 30 --seconds 45 --keep
```

| | Launch p99, ms | p95 | Cores | Filling the fleet, s |
|---|---|---|---|---|
| The baseline, `5d0fad5` | 14,913, 80, 105 | not kept, 23, 29 | 25.7, 16.9, 17.0 | 60, 44, 41 |
| `5c452f6` | 51.4, 48.9, 50.4 | 15, 16, 15 | 14.7, 14.4, 13.6 | 23, 20, 20 |

## Too few cores

| On One, one run each | |
|---|---|
| 300 sites, with their data on the disk or in memory | Did not hold. The machine was saturated, about a quarter of launches failed, some resizes did not end, and the p99 was over 16 s. The closing audit found no lost write and no exceeded limit. |
| 200 sites | Held on 21.8 cores, but the one disk was saturated: launch p50 62 ms, p99 314. |

An overloaded fleet sheds requests, and mends when it has idle CPU again. With 70 sites squeezed from eight cores to three for 20 s,
`benchmarks/collapse.py --squeeze-to 3` measured 46 and 52% of normal goodput at `c4a3c14`, and normal service 8 s afterwards. Given back only four cores, which were already too few,
it had not mended after 30 s ([journal](collapse.md)). A fleet that is new also needs more CPU in its first seconds, for handshakes. Each takes 1.5 ms on One, whose
OpenSSL prefers P-384. Leave the machines idle cores.
