# Two floods took more than their share of a core

**Found by** `tests/api/test_floods.py`, which failed once with 94% of a core against its limit of 90%. Every call of the other project was answered.

**Why it failed only then.** The test samples every 199th Python call, and its count carried over from whichever tests had run before. It now starts at 0 for each flood, with the same limit.
Starting it elsewhere showed two weak routes.

| Flood | Starts that passed the limit | Cause |
|---|---|---|
| `PUT` of one reserve | 12 of 34, at most 93% | A change sets off work that no ticket pays for, and has done more since it [awaits a copy](restore-drops-a-fresh-limit.md). |
| `GET /image/versions` | 2 of 100, at most 92% | Not traced. The fixed stride may miss so short a request: with a random one, none of 100 passed the limit. |

**Fix.** Changes to one reserve are spaced at 2 a second, down from 4. The most in 34 starts is then 72%.

**Cost.** The fourth change of a reserve in a burst waits 0.5 s, and the eighth gets 429.

**The public route** was the test's own fault. Its samples now fall at random gaps, and none of 50 seeds passes the limit.

Two newer routes then reached 92%. Up to a fifth of their node's time went on admission's markers, sent every 5 ms while only the paced project waited.
They are now sent every 25 ms in that case.

**Tests.** `tests/api/test_floods.py`, and for a real process `tests/lab/test_public_floods.py`.
