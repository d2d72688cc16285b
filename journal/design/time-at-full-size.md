# Where the time goes at full size

## Questions for many machines

One machine of 32 cores carries a third of the peak at most, and a giant's collapse needs hundreds of sites that all ask one centre.

1. Does the project's own bench, with a giant at 9% spare, show on 300 real sites the tail that [an outside load found](time-at-full-size-0.8.0.md)?
2. With that tenant set aside, what do the slowest launches wait for?
3. Do pools and the cheaper writes cure it on real processes?

The smallest cluster that answers these has about 50 machines of 8 cores, as the fleet needs about 90 cores and room for its bursts.

## The first run: 692600af, before pools and parties

This is one run of the stated load with a giant at 9% spare, on seed 9101, timed for 180 s. It had 300 sites and one more that was cut, with
1% loss and HTTPS. The site that is imported but not built was missing. The fleet had 44 machines of 8 cores, with each site whole on one, and the
load had six. Their hosts took 8% of the CPU at the median machine, and 31% at the worst. No answer was wrong.

| A launch at its own site, ms | Measured | Limit |
|---|---|---|
| p50; p95 | 20; 140 | 1.5, and the client's round trip of 2 |
| **p99**; p99.9 | **1,845**; 25,084 | about 70 |
| Typical: late load; outside the handler; forwarding; committing; rights | 2.2; 12.2; 2.1; 5.1; 0 | |
| Slowest 1%: connecting; earlier tries; outside the handler; forwarding; committing; rights | 5,650; 1,932; 2,179; 853; 504; 26 | |
| The wait for rights alone, p99: all; the giant | 72; 57 | about 70; 16 |
| Each site's own p99: at half of the sites; at 90%; the last | 191; 384; 35,242 | |
| The p99 in each tenth of the run | 16,984; 15,678; 7,631; 706; 299; 252; 235; 233; 159; 167 | |

| Machines, by the CPU that their host took | How many | p50 | p90 | p99 |
|---|---|---|---|---|
| Under 3% | 10 | 15 | 62 | 200 |
| 3 to 10% | 23 | 17 | 65 | 198 |
| 10 to 20% | 5 | 22 | 94 | 361 |
| Over 20% | 6 | 48 | 408 | 20,537 |

The fleet used 111 cores: 84 in site nodes, 22 in index nodes, 2 in other region nodes and 3 in agents.

**Both guesses were wrong.** The giant did not collapse, and rights were 26 ms of the slowest launches' 11 s.

1. **The hottest site collapsed,** and had 83% of the slowest launches. Its machine also ran six other sites, and lost 29% of its CPU. For the first
   50 s it answered late, so its clients opened more connections, and it refused or lost 628 launches. It then recovered by itself. That the
   handshakes kept it down is a guess, as it was not profiled. Admission is what must change.
2. **Elsewhere the p99 is about 200 with rights in hand.** A burst's median was 49 ms, against 17 for a lone launch.
3. **The load's own machines are part of that.** The idlest of them saw a status call's median at 4.6 ms, and the busiest at 23.
4. **The index is near its limit.** An index node's loop was 71% busy, where the outside load, which sent no polls, gave 24%. One poll in ten was
   refused, and 737 got 400 because a site had deleted more than the index keeps.

## Questions at 1,000 sites

The directory's beat, the budgets for dials and fallbacks, and the fewer links have run only on small labs, and the last begins at 385 sites.

1. Does a fleet of 1,000 real sites now start without a storm, and what does it cost when empty?
2. Does it carry the peak with a giant, and what is the next bottleneck?

About 60 machines of 8 cores hold its 4,300 processes, as 0.8.0 needed 177 cores there.
