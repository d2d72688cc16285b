# A site node's memory grows under load

**No leak was found, but none is ruled out at the leader.** Found by a model, testing under load: site nodes grew from 64 to about 120 MB in 12 minutes, with no plateau.

One site took 100 launches a second, with their deletes and reads, for 21 minutes. Each node counted its own objects every minute.

| Resident MB after minute | 1 | 4 | 7 | 10 | 13 | 15 | 18 | 21 |
|---|---|---|---|---|---|---|---|---|
| One follower | 92 | 114 | 122 | 123 | 128 | 129 | 129 | 130 |
| The other | 94 | 115 | 121 | 125 | 128 | 129 | 129 | 129 |
| The leader | 97 | 121 | 128 | 131 | 140 | 147 | 150 | 150 |

**Most of it is bounded.** A site keeps its last 10,000 deletions and 20,000 spans of usage, and launch keys for 630 s. The listing's copy stopped growing at about 11,300 rows.
At an average site's 7 launches a second, those spans take 50 minutes to fill. The followers were level for their last seven minutes. The agent stayed under 70 MB.

**The leader levelled off later.** It gained about 45,000 small blocks every three or four minutes until minute 15, and only 17,000 in the six after that.
No list, set or dictionary of Skerry's own objects grew to match, so we do not know what holds them, or whether it has a bound. `tracemalloc` at a leader would be the next step.

**Test.** None, as the growth takes minutes of real load to tell from the bounded part.
