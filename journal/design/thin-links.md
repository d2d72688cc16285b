# A window for pages on each link

**Decision.** The node that answers holds pages back once a window of their bytes is on its way. Every other frame passes them, and a page
that waits too long becomes a 429.

**Result.** A site on 2 Mbit/s that asks for twice what fits gets about half of its pages, and a 429 for the rest. No other call fails, there or elsewhere.

## The problem

Nothing bounded the pages on a link. They queued in the kernel for longer than their callers waited, with feeds, quota and the directory behind them.
About 95% of the site's listings then named other sites as unavailable, as did over half of the listings elsewhere.

## Options

| option | verdict |
|---|---|
| Count calls in flight at the caller | Not built. The caller cannot tell a full link from a long search or a cut, and a cut must still give a partial page. |
| Ask the kernel how much is unsent | Not built. Any proxy hides that, and so does the lab's relay. |
| Pages on a connection of their own | Not built. It would still fill the link's buffer, and bound nothing. |
| **A window at the end that answers, with receipts** | Chosen. That end knows the bytes, and can drop a page that it has not sent. |

A receipt is a probe with a number, asked for at least once in 32 kB. A node of 0.6.0 gives none, so its links have no window.
The refusal marks its sender as [slow](slow-members.md), so an index node behind a thin link is gone around.

## Figures

Simulated, three seeds, at 2.2 times what the link carries (`python -m benchmarks.thin_link --times 2.2`). The window allows the round trip and a delay.

| window | whole pages | the others' p50 | a read across the link, p99 |
|---|---|---|---|
| None | 0% | 6 s | 4 s, which is its timeout |
| A delay of 0.25 s | 38 to 42% | 0.35 s | 0.46 to 0.56 s |
| 0.15 s | the same | 0.26 s | 0.31 to 0.38 s |
| 0.1 s | the same | 0.24 s | 0.25 to 0.29 s |

We kept 0.25 s. That link loses nothing, and on a sound link one lost packet delays a receipt by about that much. Remembering a full link
for 10 s in place of 2 s raised the whole pages from 37% to 39% on one seed.

Over real TCP with 1% loss, at 63 pages a second, three runs refused 44 to 48% of the site's listings. All its listings took a median of 0.35 s and a p99 of 1.0 to 1.4 s.
Its changes of key pairs took a median of 0.9 to 1.6 s, and none failed.

## What remains

A refusal crosses the thin link, so it takes a round trip. Only pages have a window: a burst of pulled rows or of directory changes can still fill a link.
The receipts' cost at a busy index node was not measured.
