# A flood that begins before a project is pooled gets 503s

**Open.** In the event model, `flood` on 300 sites gets 503s on 1 seed of 9 (1 to 8, and 207). That is seed 2, the only one whose project is not pooled when the load begins.
Made to begin unpooled, 3 seeds of 6 get them. No limit is exceeded. Seed 2 is a strict expected failure in `tests/quota/test_pools.py`, and seed 1 checks a project that begins pooled.

## How it showed

Seed 2 passed with a 403's p99 of 5.9 s, where a launch waits 7.7 s at most. Since 1b6a4e6f one launch of about 9,000 gets 503.
The model is deterministic, and charges a step for each call that it makes. That commit added a call of `is_alone` to each payment, which reshuffled the run. With those two calls taken out, the earlier figures return exactly.
So the fault is older: at 2663324b, seed 4 gets 79 503s if it begins unpooled. Any change to a step may make seed 2 pass again. Judge a fix by the table below.

## The cause

On seed 2 the slow centre skips most asks, so after 1.5 s it has counted only 31 of the 45 callers that pooling needs, and half of the load. The sites replace it, and the next centre begins a census of every holder.
The ledger pools the project at 2.75 s. The centre reads that 1.5 s later, and its queue, of up to 1,600 notes, lasts until 6 s. No launch of the first five seconds has its 403 until 7.5 s.

## What was tried

Each cell is the 503s in one run of `experiments/quota/giant.py --kind=flood --seconds=15`. Seeds 3 to 8 have `--leaders pools_from_s=0`, so they begin unpooled.

| | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|
| **As shipped** | 1 | 71 | 83 | 0 | 0 | 159 | 0 |
| A swamped centre asks to pool after 20 callers (`pool-when-swamped.patch`) | 0 | 0 | 101 | 0 | 0 | 177 | 291 |
| `Turn.receive` also drops an `Ask` whose sender has not heard of the pooling | 0 | 66 | 63 | 12 | not run | 304 | 0 |
| Both | 0 | 0 | 522 | 0 | not run | 148 | 0 |

Each passes seed 2, and none ends the 503s, so none was kept. With the patch, seeds 4 and 8 are pooled within a second, so late pooling is only part of the cause.

## What is left

- With the patch, seed 4's centre takes until 5 s to read what was sent before the pooling, and then begins no round from 4 s to after 6.5 s. The gap that `Census._begin` sets from a lag since gone may be why.
- With the patch, seed 8's centre goes on hearing `Report` with `Ask` or `Counted` to the end of a trace of 9.5 s. Its sites may have given up their depots.
