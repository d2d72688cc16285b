# What the fixes of 0.8.0 cost the main job

**Decision.** The fixes stay, though a launch's median is 0.7 to 1.3 ms longer than in 0.7.0. Status calls and pages of 100 show no cost.

Each comparison ran [the main job](figures-of-0.8.0.md#the-main-job) three times on each commit, in turn, on a machine that ran nothing else. No answer was wrong. No fix was timed by itself.
The manual has the last comparison, of `d5d53299`. These are the earlier ones, in milliseconds, with the median and then the range.

| At 30 sites | 0.7.0, seed 913381 | `e4cb952f` | 0.7.0, seed 927113 | `527a3e12` |
|---|---|---|---|---|
| A launch, p50 | 5.9 (5.9 to 7.5) | 7.2 (5.9 to 9.3) | 5.9 (5.5 to 6.2) | 7.0 (7.0 to 7.2) |
| A launch, p99 | 48 (45 to 60) | 47 (44 to 77) | 60 (57 to 65) | 64 (62 to 69) |
| A status call, p50 | 1.6 (1.6 to 1.9) | 1.7 (1.4 to 2.1) | not kept | not kept |
| A page of 100 servers, p50 | 32.8 (32.5 to 34.5) | 32.5 (31.5 to 35.2) | 36.2 (35.5 to 36.2) | 35.9 (35.9 to 36.2) |
| A page of up to 1,000, p50 | not kept | not kept | 74 (69 to 85) | 116 (102 to 125) |
| Cores of nodes and agents | 7.1 (6.4 to 8.2) | 7.9 (6.1 to 8.4) | 6.6 (6.3 to 7.0) | 7.1 (7.1 to 7.2) |

The host disturbed three of the first six runs, so those neither show a cost nor rule one out. The pages of up to 1,000 are about 50 calls a run, of very different sizes. Why they were slower was not traced.
In the last comparison they took 98 ms (86 to 122) on 0.7.0 and 86 (82 to 96) on 0.8.0, so that was probably the mix of sizes.

Seed 927544 ran on `2931b63f`.

| At 30 sites | 0.7.0 | `2931b63f` |
|---|---|---|
| A launch, p50 | 5.7 (5.2 to 6.0) | 6.4 (6.3 to 6.9) |
| A launch, p99 | 51 (49 to 53) | 54 (54 to 57) |
| A delete, p50 | 4.7 (4.1 to 5.0) | 5.3 (5.2 to 5.8) |
| A status call, p50 | 1.6 (1.4 to 1.6) | 1.5 (1.4 to 1.6) |
| A page of 100 servers, p50 | 30.9 (30.6 to 31.5) | 30.6 (30.3 to 30.9) |
| A poll's first page, p99 | 69 (67 to 91) | 72 (71 to 235) |
| Cores of nodes and agents | 6.4 (5.9 to 6.7) | 6.6 (6.6 to 7.2) |
