# What the fixes of 0.7.0 cost

With the fixes for lost data and wrong answers, the medians of a launch's p50, its p99 and the fleet's cores are 3 to 4% higher at 30 sites. Each lies inside
0.6.0's own range, so these runs cannot tell that from noise. The fixes were measured together, so no cost is known for one of them alone.

Each table sets a commit beside 0.6.0 (`d69bfba`). The two ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host.
Every run is given, in its order. No answer was wrong. Times are in ms.

```sh
skerry lab up --sites 30 --loss 1 --seed 702
skerry bench --seed 702 --warmup 5 --seconds 25
```

## With most of the testers' fixes

The host kept the machine waiting for CPU for 47 s in the first run of 0.6.0, and for about 4 s or less in each of the others.

| | `8f9e4aa` | 0.6.0 |
|---|---|---|
| Launch at its own site, p50 | 5.0, 4.6, 4.9, 4.6 | 5.2, 4.4, 4.4, 4.8 |
| Its p99 | 60.9, 58.0, 62.8, 66.7 | 67.4, 56.3, 58.6, 60.3 |
| Its p99 with rights in hand | 19.3, 18.4, 19.5, 16.0 | 19.5, 16.6, 18.7, 16.0 |
| Status, p50 | 1.6, 1.5, 1.6, 1.5 | 1.7, 1.4, 1.5, 1.6 |
| A listing of 100, p50 | 34.1, 33.8, 34.1, 33.4 | 34.5, 33.4, 33.4, 33.8 |
| A poll's first page, p50 | 111, 113, 116, 109 | 114, 113, 116, 113 |
| Cores | 5.43, 5.10, 5.49, 5.10 | 5.60, 4.92, 4.99, 5.26 |
| Of which the agents | 0.20, 0.19, 0.20, 0.19 | 0.17, 0.15, 0.15, 0.16 |

Only the agents' cost is higher in every run. The likely cause is that they now keep each server's record.

## With networks, images, deposits, batches and datagrams

These features cost more than the first steps of the write path gained. Neither table shows a gain, and no cost is known for one feature alone.

The first is `skerry bench --seed 88213 --warmup 5 --seconds 25`, on 30 sites with 1% loss.

| | `421ae33` | 0.6.0 |
|---|---|---|
| Launch at its own site, p50 | 5.2, 5.1, 4.5 | 4.9, 4.9, 4.4 |
| Its p99 | 55.7, 50.4, 48.9 | 50.4, 51.9, 48.9 |
| In a burst of about 24 with rights in hand, p50 | 18.2, 15.8, 14.7 | 15.8, 13.5, 12.3 |
| The machine's CPU seconds for the whole run, with its set-up | 672, 676, 608 | 620, 578, 564 |

The second is `benchmarks/hot_site.py --rates 600 1200 --seconds 10 --go-on --cores 7 --senders 6`.

| | `f9612a9` | 0.6.0 |
|---|---|---|
| At 600 launches a second: p50 | 18.0, 25.0, 15.0 | 12.9, 13.2, 19.9 |
| Its p99 | 49.9, 92.8, 35.5 | 30.6, 30.3, 144.0 |
| The site's CPU for a life | 8.24, 10.39, 7.82 | 7.69, 7.92, 9.18 |
| A poll's p99 | 47, 111, 45 | 247, 235, 308 |
| At 1,200 a second: p50 | 102, 211, 103 | 27, 119, 48 |
| Launches that got 429 | 82, 1,630, 0 | 0, 627, 0 |

## Before those fixes

This used seed 701 and 20 seconds. The host kept the machine waiting for 24 to 45 s in the first run of `5d7c476` and the last two of 0.6.0.
In the second run of `5d7c476` the load's own sender was also late, by 12.6 ms at p99 against about 2. That was not traced.

| | `5d7c476` | 0.6.0 |
|---|---|---|
| Launch at its own site, p50 | 5.0, 4.3, 4.5 | 4.0, 6.0, 4.0 |
| Its p99 | 56.8, 99.5, 49.9 | 49.9, 59.7, 58.6 |
| Cores | 5.49, 5.20, 5.09 | 4.64, 6.06, 4.61 |
