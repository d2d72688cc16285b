# A flood that began before a project was pooled got 503s

**Fixed,** by three changes to the census. In the event model, `flood` on 300 sites now gets no 503 on twelve seeds that begin unpooled, where five did. A 403's p99 is 3.4 to 4.5 s, against 4.4 to 7.6 on the six new seeds.

## How it showed

Seed 2 passed with a 403's p99 of 5.9 s, where a launch waits 7.7 s at most. Since 1b6a4e6f one launch of about 9,000 gets 503.
The model is deterministic, and charges a step for each call that it makes. That commit added a call of `is_alone` to each payment, which reshuffled the run. With those two calls taken out, the earlier figures return exactly.
So the fault is older: at 2663324b, seed 4 gets 79 503s if it begins unpooled. Any change to a step may make seed 2 pass again. Judge a fix by the table below.

## The cause

On seed 2 the slow centre skips most asks, so after 1.5 s it has counted only 31 of the 45 callers that pooling needs, and half of the load. The sites replace it, and the next centre begins a census of every holder.
The ledger pools the project at 2.75 s. The centre reads that 1.5 s later, and its queue, of up to 1,600 notes, lasts until 6 s. No launch of the first five seconds has its 403 until 7.5 s.

## What was tried first

Each cell is the 503s in one run of `experiments/quota/giant.py --kind=flood --seconds=15`. Seeds 3 to 8 have `--leaders pools_from_s=0`, so they begin unpooled.

| | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|
| **As shipped** | 1 | 71 | 83 | 0 | 0 | 159 | 0 |
| A swamped centre asks to pool after 20 callers (`pool-when-swamped.patch`) | 0 | 0 | 101 | 0 | 0 | 177 | 291 |
| `Turn.receive` also drops an `Ask` whose sender has not heard of the pooling | 0 | 66 | 63 | 12 | not run | 304 | 0 |
| Both | 0 | 0 | 522 | 0 | not run | 148 | 0 |

Each passes seed 2, and none ends the 503s, so none was kept. With the patch, seeds 4 and 8 are pooled within a second, so late pooling is only part of the cause.

## The three causes

A trace of each round, and of the centre's time by kind of note, showed these.

1. **A swamped centre asked 300 sites, and could not read their answers.** They took it 3 s, and the ledger's word of the pooling waited behind them. Now a centre that is 0.2 s behind, with a census due and many holders, asks to pool and holds that census back for up to 2 s.
2. **The gap between rounds kept a lag that had ended.** One was 3.1 s, though its round was over in 1 s. Now the next round may begin once all have answered, after the least gap.
3. **Rights in flight were taken for lost.** In a flood each round finds room for some 40 servers that is on its way to other launches. After two such rounds every site sent all its totals again, which swamped the centre anew. Now a later reading that refuses a launch ends that search.

| 503s; a 403's p99 in s | 2 | 3 | 4 | 5 | 7 | 8 |
|---|---|---|---|---|---|---|
| Before | 1 | 71; 7.5 | 83; 7.2 | 0 | 159; 7.2 | 0 |
| The first change | 0; 4.0 | 7; 7.3 | 196; 7.3 | 79; 7.4 | 13; 7.0 | 124; 7.5 |
| The first two | 0; 3.9 | 0; 4.8 | 39; 7.5 | 0; 6.6 | 0; 5.5 | 0; 5.6 |
| **All three** | 0; 3.7 | 0; 4.4 | 0; 3.4 | 0; 3.4 | 0; 3.5 | 0; 4.1 |

The first change alone was no gain, which is why the earlier patch had seemed useless. The later two were not run alone.

| Not tuned on | Before | After |
|---|---|---|
| `flood`, unpooled, seeds 211 to 216: 503s | 0; 347; 0; 0; 0; 0 | none |
| Their 403's p99, s | 4.4; 7.6; 6.2; 4.9; 6.0; 4.8 | 3.7; 3.6; 3.8; 4.2; 4.5; 3.8 |
| `over`, seeds 203 to 205: a 403's p99, s | 1.9; 2.0; 3.0 | 1.6; 1.6; 2.5 |
| 3% spare, seeds 201 to 203 for 30 s: the wait's p99, ms | 81; 87; 86 | 72; 87; 86 |
| 9% spare, likewise | 52; 44; 47 | 45; 44; 47 |

**The price.** While a project churns at its limit, a lost payment that is smaller than the rights in flight is not looked for. It is found once the churn eases. Each 403 meanwhile rests on the same evidence as ever.
