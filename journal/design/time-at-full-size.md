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

## 1,000 sites: 0addf58a

This is one run of the stated peak with a giant at 9% spare, on seed 9202, timed for 150 s. The sites had 12 hosts each, with 400,000 VMs and 6,700 projects,
which is well under the target's million and 50,000. The fleet had 56 machines of 8 cores, and the load had eight. Their hosts took 11% of the CPU at
the median machine, and 50% at the worst. No answer was wrong. The column for 0.8.0 is [another load on other machines](time-at-full-size-0.8.0.md), with no polls, so compare only roughly.

| | 0.8.0 | Now | Target | Limit |
|---|---|---|---|---|
| Seconds until half of the machines had started; 90%; the last | 219; 219; gave up | 46; 46; 49 | 60 | 20 |
| Cores when empty: in all; without the index | 98; 73 | 35; 23 | 18 without | 3 without |
| A launch's p50, ms | 120 | 21 | | 1.5 |
| **Its p99**; p99.9 | 8,521; 11,239 | **1,451**; 8,350 | 130 | about 83 |
| Launches that failed, % | 1.5 | 0.03 | under 0.1 | |
| The wait for rights alone, p99: all; the giant | 744 | 174; 327 | 55 for the giant | 26 |
| Each site's own p99: at half; at 90%; the last | 694; 2,588; 15,961 | 260; 1,394; 23,861 | | |
| Cores at the peak: site nodes; index nodes; other region nodes; agents | 129; 30; 15; 3 | 121; 44; 13; 6 | | |
| A listing's age, p99, ms | near 5,000 | 4,866 | 1,100 | 550 |

Nobody read lists while this fleet was empty, so that row is not the target's case.

| A launch's parts, mean ms | Late load | Earlier tries | Connecting | Outside the handler | Forwarding | Committing | Rights |
|---|---|---|---|---|---|---|---|
| Typical | 2.3 | 0 | 0.2 | 11.3 | 2.8 | 7.7 | 0.6 |
| Slowest 1% | 6 | 1,451 | 190 | 594 | 877 | 523 | 148 |

A site node's loop was on a core 3% of the time at the median, and waited for one 5%. At the worst it waited 83%.

**The last were last because their machines lacked CPU.** The p99 was 219 on the eight machines that lost under 3%, 347 up to 10%, 523 up to 20%, and 6,374 on the nine that lost more.

What stands in the way, largest first:

1. **The index.** It took 44 cores, over a third of the polls were refused, and a quarter of the listings named a site as unavailable.
2. **Links multiply once launches begin.** Dials rose from about 100 a second to 8,500 as the fill began, and links from 180,000 to 610,000 by the end. Site nodes took 200 cores for a minute.
   `Routes.note_detour` dials any member that gets eight calls in 5 s, which a burst always does. That is the suspect, and it was not traced.
3. **Making 46 projects a second** cost about 45 cores in site nodes, 15 in regions, and 100 MB a second across the WAN.
4. **The giant's wait.** Three in ten of its launches waited for rights.
