# What a site's snapshot keeps of ended servers

**Result.** Nothing was changed. Under steady churn, a site's stored rows level off after about 14 minutes. What looked like a leak is most likely the rise of idempotency keys between two sweeps.

**The problem.** At the end of a soak of 20 minutes on real processes, with keys on half of the launches, a site's snapshot still seemed to grow by 80 bytes a life.

**The measurement.** One simulated site had 30 lives a second, half of them with a key, over 120 lasting servers. The cells are kB of keys and values in the leader's tables.

| Minute | Lives | All | Deletions, for polls | Spans of use, for bills | Idempotency keys |
|---|---|---|---|---|---|
| 2 | 3,600 | 2,751 | 1,503 | 772 | 331 |
| 6 | 10,800 | 7,657 | 4,205 | 2,332 | 993 |
| 10 | 18,000 | 9,888 | 4,204 | 3,883 | 1,656 |
| 14 | 25,200 | 11,013 | 4,205 | 4,418 | 2,263 |
| 18 | 32,400 | 10,505 | 4,208 | 4,339 | 1,829 |
| 22 | 39,600 | 10,662 | 4,223 | 4,395 | 1,916 |

Deletions stop at 10,000 rows, and spans at 20,000. A key takes 184 bytes, which is 92 a life. The first keys go only after 14 minutes, as a sweep comes every 210 s and a key must have been seen idle for 630 s.
From then on their size rises and falls with the sweeps. So a soak of 20 minutes sees keys, and only keys, grow at about that rate for most of its second half.

The real soak was not repeated. One of 40 minutes would settle it.
