# What the fixes of 0.6.0 cost

Each table sets a commit beside 0.5.0 (`c716ba0`). The two ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Every run is given, in its order. No answer was wrong. Times are in ms.

```sh
skerry lab up --sites 30 --loss 1 --seed 601
skerry bench --seed 601 --warmup 5 --seconds 25
```

## [A node checks that its directory is current](../bugs/stale-directory.md)

| | `7791589` | 0.5.0 |
|---|---|---|
| Launch at its own site, p50 | 4.3, 4.3, 4.4 | 4.3, 4.3, 4.6 |
| Its p99 | 46.1, 45.2, 47.9 | 50.4, 44.3, 50.4 |
| Status, p50 | 1.4, 1.4, 1.5 | 1.5, 1.5, 1.6 |
| Its p99 | 4.8, 4.4, 4.7 | 5.4, 4.7, 4.9 |
| A listing of 100, p50 | 31.8, 31.5, 31.8 | 31.8, 31.8, 32.1 |
| Its p99 | 81.5, 78.3, 82.3 | 79.8, 79.0, 76.7 |
| A poll's first page, p50 | 35.5, 35.2, 34.8 | 35.5, 35.2, 35.5 |
| Cores | 4.50, 4.43, 4.59 | 4.67, 4.57, 4.88 |

No cost shows under load.

## With the fixes to guests, repairs and listings too

| | `7e1f0a8` | 0.5.0 |
|---|---|---|
| Launch at its own site, p50 | 4.5, 4.5, 4.3 | 4.7, 3.5, 4.2 |
| Its p99 | 52.5, 47.5, 50.4 | 47.5, 46.1, 43.4 |
| Status, p50 | 1.6, 1.5, 1.5 | 1.6, 1.2, 1.4 |
| Its p99 | 6.5, 5.8, 6.0 | 7.6, 4.1, 4.4 |
| A listing of 100, p50 | 33.4, 32.8, 32.8 | 32.5, 30.9, 31.5 |
| Its p99 | 81.5, 82.3, 84.8 | 83.1, 83.1, 79.0 |
| **A poll's first page, p50** | 152.9, 149.9, 156.0 | 36.2, 33.8, 34.5 |
| Its p99 | 287, 276, 282 | 80, 73, 72 |
| Cores | 5.13, 5.04, 4.88 | 4.75, 3.82, 4.36 |

A poll pays for [its round trip to the witnesses](../bugs/polls-lose-changes.md). These three families were not measured apart.

## With the later fixes, to quota, keyed launches and pages

The host kept the machine waiting for CPU in the first two runs of 0.5.0 and the first and last of `d7dad53`, most of all in the first pair.

| | `d7dad53` | 0.5.0 |
|---|---|---|
| Launch at its own site, p50 | 6.5, 4.2, 4.5 | 11.7, 4.7, 4.4 |
| Its p99 | 57.4, 47.5, 48.9 | 93.7, 55.1, 50.4 |
| Status, p50 | 2.1, 1.4, 1.5 | 3.7, 1.6, 1.5 |
| Its p99 | 16.3, 5.3, 6.4 | 56.3, 5.4, 4.8 |
| A listing of 100, p50 | 34.8, 32.1, 32.8 | 39.3, 32.1, 32.1 |
| Its p99 | 83.9, 79.0, 81.5 | 119.1, 78.3, 81.5 |
| **A poll's first page, p50** | 156.0, 139.8, 134.3 | 44.3, 35.5, 34.8 |
| Its p99 | 276, 260, 279 | 138, 78, 87 |
| Cores | 5.91, 4.65, 5.00 | 6.18, 4.82, 4.65 |

Only the poll's cost stands out from the noise. These rows do not show [the round trip of a keyed launch that names no site](../bugs/keyed-twin-through-another-site.md).

## With the fixes to searches by name, the fleet's time and limits

| | `25d7d09` | 0.5.0 |
|---|---|---|
| Launch at its own site, p50 | 4.4, 4.4, 4.2 | 4.2, 3.9, 4.3 |
| Its p99 | 47.9, 48.4, 46.1 | 46.1, 45.2, 49.9 |
| Status, p50 | 1.5, 1.5, 1.4 | 1.4, 1.3, 1.5 |
| Its p99 | 5.4, 6.0, 5.6 | 5.0, 4.5, 5.0 |
| A listing of 100, p50 | 33.1, 33.1, 32.5 | 32.1, 31.5, 32.1 |
| Its p99 | 79.0, 82.3, 79.8 | 83.1, 80.6, 81.5 |
| **A poll's first page, p50** | 142.6, 144.0, 149.9 | 35.2, 35.5, 34.8 |
| Its p99 | 276, 293, 296 | 97, 73, 78 |
| Cores | 5.06, 5.06, 4.89 | 4.46, 4.21, 4.50 |

Beside the poll's cost, the fleet takes about 13% more CPU, a listing about 1 ms more, and a status 0.6 ms more at p99.

## With regions and sites as each other's witnesses, and the fixes to markers

| | `ecc1c81` | 0.5.0 |
|---|---|---|
| Launch at its own site, p50 | 4.2, 5.0, 4.5 | 4.1, 3.9, 4.3 |
| Its p99 | 44.7, 51.9, 48.4 | 47.5, 45.2, 46.1 |
| Status, p50 | 1.4, 1.7, 1.5 | 1.4, 1.3, 1.5 |
| Its p99 | 5.9, 7.5, 5.6 | 5.1, 4.4, 4.9 |
| A listing of 100, p50 | 32.5, 33.4, 32.8 | 31.8, 31.2, 31.8 |
| Its p99 | 80.6, 87.4, 79.8 | 81.5, 79.8, 79.8 |
| **A poll's first page, p50** | 164.0, 152.9, 139.8 | 34.8, 33.4, 34.8 |
| Its p99 | 284, 284, 282 | 79, 82, 76 |
| Cores | 4.90, 5.68, 5.16 | 4.28, 4.12, 4.56 |

By the medians, the fleet takes about 20% more CPU than 0.5.0, and a launch 0.4 ms more.

## With the fixes to broken links, blackouts and sorted walks

| | `721dc04` | 0.5.0 |
|---|---|---|
| Launch at its own site, p50 | 4.4, 4.7, 4.3 | 4.3, 4.3, 4.1 |
| Its p99 | 45.6, 51.9, 50.9 | 48.4, 51.4, 45.2 |
| Status, p50 | 1.5, 1.6, 1.5 | 1.4, 1.5, 1.4 |
| Its p99 | 6.1, 6.2, 5.9 | 5.4, 4.7, 4.6 |
| A listing of 100, p50 | 33.1, 33.1, 32.8 | 31.8, 32.1, 31.5 |
| Its p99 | 80.6, 81.5, 76.7 | 79.0, 80.6, 83.1 |
| **A poll's first page, p50** | 152.9, 146.9, 149.9 | 34.8, 35.2, 34.8 |
| Its p99 | 293, 287, 270 | 82, 77, 82 |
| Cores | 5.12, 5.30, 4.94 | 4.54, 4.61, 4.31 |

By the medians, the fleet takes about 13% more CPU than 0.5.0, and a status 1.4 ms more at p99. The slowest launch took 155, 550 and 539 ms, against 196, 178 and 171.
