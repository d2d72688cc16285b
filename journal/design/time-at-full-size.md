# Where the time goes at full size

**Result.** At the whole peak, the launch p99 is [198 ms at 300 sites](#300-sites-twice-more), against a target of 100 and a limit of about 70. It is 459 at 1,000 and 889 at 5,000.
At 300 sites the tail follows the machines that lost CPU to their hosts, those of the load among them. Between quiet machines it was 82, and nearly all of that was the wait for rights.

**Decision.** The quota policy stays as it is. A figure near 100 needs quieter machines before it needs other code.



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

## 300 sites again: b5423441

This build adds pools, parties, the directory's beat, the dial budget and the hosts' archives. The load is that of the first run, on seed 9303, and it had ten machines in place of six.
**These machines were also about half again as fast,** by a loop that each ran before the start. So the two runs do not show the changes' own gain, and no run on many machines compared two builds in turn.
Their hosts took 8% of the CPU at the median, and 34% at the worst. No answer was wrong, and no launch failed.

| Phase, seconds from the start | Half of the machines | 90% | The last |
|---|---|---|---|
| Started | 18.5 | 18.6 | 18.9 |
| Filled with 400,000 servers, at a set pace | 254 | 257 | 257 |
| Every answer checked | 475 | 490 | 490 |

| A launch at its own site, ms | The first run | This one | Limit |
|---|---|---|---|
| p50; p95 | 20; 140 | 9.2; 76 | 1.5, and the client's round trip of 2 |
| **p99**; p99.9 | 1,845; 25,084 | **250**; 765 | about 70 |
| In a burst of about 24 with rights in hand, p50 | 42 | 17 | |
| The wait for rights alone, p99: all; the giant | 72; 57 | 68; 55 | about 70; 16 |
| Each site's own p99: at half of the sites; at 90%; the last | 191; 384; 35,242 | 102; 215; 992 | |
| Cores: site nodes; index nodes; other region nodes; agents | 84; 22; 2; 3 | 65; 14; 2; 5 | about 11 in all |

The limit of 1.5 is a Python program that only does a launch's hops and its sync. That of 70 is a quota policy that is told the loads' true odds.

| A launch's parts, mean ms | Late load | Connecting | Outside the handler | Forwarding | Committing | Rights |
|---|---|---|---|---|---|---|
| Typical | 0.7 | 0 | 4.5 | 1.2 | 3.5 | 0 |
| Slowest 1% | 3 | 18 | 108 | 143 | 150 | 31 |

| Event loops: the median; 90%; the busiest | On a core, % | Waiting for a core, % |
|---|---|---|
| Site nodes | 6; 11; 35 | 1; 5; 35 |
| Index nodes | 47; 52; 53 | 5; 12; 27 |

The rest of a loop's time is spent waiting for messages or disks. A fifth of the site nodes' CPU was in the kernel. A disk write took 0.4 ms at the median machine, and 2.3 at the worst.

**Why the last were last.** The hottest site sends 2.9% of the launches, and had 64% of the slowest. It stood on the machine that lost the most CPU, as in the first run.
Its load is probably why that machine was the worst, since it was the busiest too. It did not collapse this time, and its median was 74 ms.

| Machines, by the CPU that their host took | How many | p50 | p90 | p99 |
|---|---|---|---|---|
| Under 3% | 4 | 7.1 | 19 | 89 |
| 3 to 10% | 22 | 8.0 | 26 | 102 |
| 10 to 20% | 13 | 10 | 45 | 174 |
| Over 20% | 5 | 18 | 140 | 626 |

What stands in the way:

1. **A site with a slow machine.** The lab puts a site's three nodes on one machine with six other sites, and every commit waits for all three disks. Next, spread them with `--split-sites`, and let a commit go on sooner without a late replica.
2. **The wait for rights is already at the policy's limit,** so 100 ms leaves about 30 for everything else.
3. **Pools show no gain here,** because this giant did not collapse without them. A giant at its limit has not run on many machines.
4. **One poll in 23 got 400,** as a site had deleted more than the index keeps.

## 30 sites on one machine, against 0.8.0

`e7256448` and 0.8.0 took turns on a machine of 32 cores that ran nothing else: three runs each of 30 s, with 1% loss and seed 77123. No call failed, and no answer was wrong.

| | 0.8.0 | Now |
|---|---|---|
| Launch p50, ms | 6.6; 5.9; 6.0 | 5.0; 4.9; 5.7 |
| Launch p99, ms | 61; 49; 50 | 47; 46; 305 |
| The fleet's cores | 6.8; 6.3; 6.1 | 6.1; 5.9; 6.5 |
| Seconds that the machine waited for its host's CPU | 44; 6; 217 | 3; 170; 82 |

In the run with 305 ms every kind of call was slow. The host's waits do not prove the cause, since two runs with longer waits were fast.

## 100 sites on one machine, against 0.8.0

`15844470` and 0.8.0 took turns in the same way, on seed 77124. 0.8.0 looked overloaded in two of its runs, so the ratio is no general gain.

| | 0.8.0 | Now |
|---|---|---|
| Launch p50, ms | 164; 12.9; 299 | 7.9; 6.3; 7.7 |
| Launch p99, ms | 6,568; 420; 8,604 | 114; 84; 143 |
| Calls that failed | 3,426; 0; 8,229 | 0; 0; 0 |
| The fleet's cores | 22.6; 22.4; 22.9 | 21.2; 21.1; 22.0 |

## Questions at 1,000 sites with hubs

No amount of calls now adds a link, new work passes one door, and 700 of the sites can be hubs. None of that has run beyond a small lab.

1. Do links and dials stay flat once launches begin, and what do the detours cost the tail and the regions?
2. What do site nodes spend their time on while projects are made, and at the peak? The run now keeps profiles.
3. Does a tenth of the sites' cut, a lost region or a dead index node start a storm?

About 44 machines of 8 cores hold the fleet, as hubs have fewer processes, and eight the load.

## 1,000 sites with hubs: 9da40665

This is one run of the stated peak with a giant at 9% spare, on seed 9404, timed for 120 s and followed by 180 s of faults. It had 300 large sites, 700 hubs, 450,000 VMs and 6,700 projects,
and still the old index. **The cluster was too small.** The fleet's 44 machines were 64% busy at the median, and their hosts took 9% more, or 63% at the worst. No answer was wrong.

| | The first run at 1,000 | This one |
|---|---|---|
| Seconds until half of the machines had started; 90%; the last | 46; 46; 49 | 35; 36; 37 |
| Cores when empty, without the index | 23, with no lists read | 19, while lists were read |
| Links, and dials a second, through the fill | 610,000; 8,500 | 62,000; about 150 |
| A launch's p50; p99, ms | 21; 1,451 | 18; **14,328** |
| The p99 in each tenth of the run | | 720; 854; 812; 2,807; 16,815; then over 19,000 |
| Each site's own p99: at half; at 90%; the last | 260; 1,394; 23,861 | 324; 1,620; 52,575 |
| Launches that failed, % | 0.03 | 1.3 |
| Cores at the peak: site nodes; index nodes; other region nodes; agents | 121; 44; 13; 6 | 96; 33; 10; 5 |

1. **Launches no longer add links.** Dials rose only later, to 3,000 a second, as some machines starved.
2. **Five sites had nine tenths of the slowest launches,** which spent 7 s connecting and 17 s outside the handler. So the door does not yet keep a starved machine's answers quick. One busy node spent 15% of its time in other nodes' handshakes.
3. **The faults fell on a fleet that was already failing,** so they show little. The cut of a tenth of the sites brought 7,500 dials a second, which had ended a minute later. The lost region and the dead index node brought none.

## Questions for the new index and directory

The index now has 30 whole copies, a region shows only what its trustees have, and callers no longer dial a failing far site.

1. Do 1,000 sites with hubs carry the peak on 56 machines, where 44 were too few? Are polls and listings answered?
2. If so, do 5,000 sites start, and what is their first bottleneck? They need about 128 machines for their memory.

## 1,000 and 5,000 sites with the new index

Each is one run of the stated peak with a giant at 9% spare, timed for 120 s, with 300 large sites and 6,700 projects. The other sites were hubs.

| | 1,000 sites | 5,000 sites |
|---|---|---|
| Build; seed; machines of the fleet and the load | `ae88fdd6`; 9505; 56 and 8 | `905e9abd`; 9606; 120 and 10 |
| Seconds until half of the machines had started; 90%; the last | 41; 42; 43 | 157; 159; 231 |
| Cores when empty, without the index | about 18 | 75 to 90 |
| A launch's p50; p99; p99.9, ms | 18.5; 459; 1,300 | 20.7; 889; 3,905 |
| Each site's own p99: at half; at 90%; the last | 156; 412; 10,097 | 159; 561; 12,210 |
| The wait for rights, p99: all; the giant | 106; 94 | 100; 124 |
| Launches that failed | 7 of 240,175 | 24 of 236,978 |
| Polls that were refused, % | 15 | 81, and 77 of listings |
| How busy the index nodes' loops were, % | 72 to 90 | 93 to 98 |
| Cores at the peak: site nodes; index nodes; other region nodes; agents | 95; 22; 13; 6 | 177; 26; 43; 8 |
| Links of the median site node; region node; index node | 22; 107; 392 | 21; 178; 1,577 |

1. **1,000 sites carry the peak's launches on 56 machines.** The slowest 1% spent 254 ms committing, 243 forwarding and 190 outside the handler. The machines' hosts took 14% of the CPU at the median, and 52% at the worst.
2. **A cut still starts a storm, which ends by itself.** With a tenth of the 1,000 sites cut, the p99 elsewhere was 1,636 ms, dials reached 5,600 a second, and listings got 429 for 90 s. With a region lost the p99 was 424, and with an index node killed 1,054.
3. **5,000 sites start, and the index is their first bottleneck.** Dials rose to 3,800 a second while it refused calls. 38% of the slowest launches were the load's own lateness.
4. **The directory is the second.** Making 25 projects a second took about 100 cores of region nodes, and 320 MB a second of WAN.

**The run at 5,000 is no valid figure.** Two of the ten loads could not finish their last check, which lists every server, and the report counts those as two wrong answers.
A first try ended in its fill, as a large site that is numbered past 1,024 gets a default network of a /22. The second try had that changed to a /18 on its machines. The lab now numbers its hubs last.

## Questions at 300 sites, for the tail

The 250 ms at 300 sites predates the door, the new index and the placing of sites by their load. Its slowest launches were put down to starved machines by a mean, and never one by one.

1. What is the p99 on today's code?
2. How many of the slowest launches fell in a moment when a core, the disk or the network of their machines stood still? Probes now record those moments.
3. What did the others wait for?

One machine cannot carry the whole peak. The fleet needs about 90 cores and room for its bursts, so it gets 44 machines of 8 cores, and the load eight.

### Is the stolen CPU the price of waking a core?

In that run the hosts took 17% of the CPU at the median machine, but under 2% just before, while every core was kept busy. Few of the stalls were long.
So the hosts may be slow to wake an idle core, which a site's own servers would not be. Six machines with 42 sites can show that, if idle loops keep their cores awake in every other period of one run.

### Questions for one quiet machine

A giant at its limit, and a crowd of tenants at theirs, have run only in the model. Do they get 503s on real processes, and what do they cost the others?
One machine of 32 cores holds 100 sites, with no tunnel between them.

### Questions for the second run at 300 sites

The index, reads and the census have changed since, and the load now connects ahead and gives the giant a machine of its own. What is the p99 on a new seed, and what is left on quiet machines?
Then 100 sites on 14 machines, which one machine could not carry, time the tools' load and giants at their limits.

## 300 sites, twice more

Each is one run of the stated peak with a giant at 9% spare, timed for 120 s, with 1% loss and HTTPS. No answer was wrong, and no launch failed.
**The two differ in code, seed, machines, interpreter and the load's own set-up,** so they show no one change's gain.

| | First | Second | Limit |
|---|---|---|---|
| Build; seed; Python 3.11 | `da7b606f`; 9707; a plain build | `3993c018`; 9808; Debian's | |
| Machines of the fleet and of the load | 42 and 8, the best of 56 | 44 and 10 | |
| CPU that their hosts took, %: median; 90%; worst | 17; 40; 60 | 11; 33; 51 | |
| Seconds until half of the machines had started; 90%; the last | 24; 24; 24 | 26; 27; 27 | |
| The same, until filled | 150; 152; 152 | 157; 160; 160 | |
| A launch's p50; p95, ms | 17; 129 | 11; 90 | 1.5, and the client's round trip of 2 |
| **Its p99**; p99.9 | 365; 4,188 | **198**; 469 | about 70 |
| The wait for rights alone, p99: all; the giant | 87; 87 | 69; 69 | about 70; 16 |
| A status call's p99 | 164 | 117 | |
| Each site's own p99: at half; at 90%; the last | 194; 758; 9,414 | 150; 282; 907 | |
| Cores: site nodes; index nodes; other region nodes; agents | 79; 17; 2; 4 | 61; 9; 1.5; 4 | about 11 in all |
| A site node's loop on a core, %: median; 90%; busiest | 7; 13; 43 | 6; 10; 43 | |
| The same, waiting for a core | 4; 16; 47 | 1; 7; 24 | |
| Polls and listings refused | 198 | 0 | |

The rest of a loop's time is spent waiting for messages or disks. A disk write took 0.2 ms at the median machine.

| The second run's parts, mean ms | Late load | Connecting | Outside the handler | Forwarding | Committing | Rights |
|---|---|---|---|---|---|---|
| Typical | 1.0 | 0 | 6.1 | 1.7 | 3.7 | 0 |
| Slowest 1% | 37 | 60 | 122 | 30 | 24 | 36 |

The next table has the share of launches that took over 100 ms, in %, by their largest part. The target allows 1 in all.

| CPU taken from the site's worst machine | Launches | p99 | In all | Late load | Connecting | Outside the handler | Forwarding | Committing | Rights |
|---|---|---|---|---|---|---|---|---|---|
| Under 3% | 20,917 | 144 | 2.10 | 0.32 | 0.20 | 1.18 | 0 | 0.01 | 0.39 |
| 3 to 10% | 64,614 | 162 | 2.69 | 0.28 | 0.31 | 1.38 | 0.04 | 0.03 | 0.64 |
| 10 to 20% | 83,010 | 179 | 3.25 | 0.30 | 0.32 | 1.52 | 0.11 | 0.12 | 0.87 |
| 20 to 35% | 17,310 | 305 | 8.06 | 0.28 | 0.92 | 3.72 | 0.68 | 1.00 | 1.46 |
| Over 35% | 17,881 | 308 | 10.53 | 0.31 | 0.71 | 4.23 | 2.29 | 1.45 | 1.53 |

**Why the last were last.**

1. **The load's own machines.** The four that lost 6% of their CPU or less saw a p99 of 111 to 143. The three that lost 28% or more saw 215 to 281, at the same sites.
   So the time outside the handler is not a node's long steps, as the table below shows.
2. **The network between machines stood still,** for 15 ms or more, 2.7% of the time at the median machine and 25% at the worst. It runs through tunnels in user space.
   Stalls of any kind covered half of the time of 78% of the slowest launches. The same test 3 s later is met by 49%, so it shows bad machines more surely than single stalls.
3. **Starved sites.** Forwarding and committing matter only where a machine lost over 20%. So no rule for commits would have moved the p99 much, and we did not try `--split-sites`.
4. **Rights** take 0.4 to 0.6% of launches past 100 ms even on quiet machines, which is half of what the target allows. Of the waits over 70 ms, 87% were small tenants'.

| The load's machine; the site's worst | Launches | p50; p99; p99.9 | Over 100 ms, % | Outside the handler | Rights |
|---|---|---|---|---|---|
| **Both lost under 10%** | 34,260 | 6.0; **82**; 185 | 0.53 | 0.02 | 0.48 |
| Under 10%; 10 to 20% | 36,049 | 9.4; 101; 233 | 1.01 | 0.13 | 0.63 |
| Under 10%; over 20% | 14,763 | 16; 202; 351 | 5.13 | 1.31 | 1.34 |
| Over 10%; under 10% | 51,271 | 11; 194; 450 | 3.88 | 2.21 | 0.65 |

That first row is a sixth of the launches, chosen after the run, and has none of the giant's. It is no result for the whole fleet, which stays at 198.

In the first run one process of the load ran up to 2.6 s late for the first 13 s, and made over 40% of the slowest 1%. Its own handshakes are the suspect. The load now connects before it begins, and that did not recur.

### Keeping cores awake made it worse

| 42 sites on six machines, periods of 30 s in turn | Idle | Awake | Idle | Awake |
|---|---|---|---|---|
| A launch's p50; p99, ms | 7.5; 60 | 17; 105 | 9.5; 91 | 19; 255 |
| CPU taken from the worst machine, % | 15 | 5 | 29 | 4 |

The loops ran at the lowest priority. They lowered the stolen share and doubled the median, so we dropped them. Choosing machines by `check` did not help either: the best of 56 then lost 54% in the set-up.

### The model beside real processes

| The stated load on seed 9808, without the giant | Modelled, a quarter of it | Real |
|---|---|---|
| Launches that waited for rights, % | 3.5 | 3.6 |
| The p99 of that wait, ms | 57 | 69 |

The tenants are drawn from the same seed, but the giant takes an eighth of the real load, and launches fall at other moments.

## 100 sites: tenants at their limits, and real tools

Each is one run of 60 s of `3993c018`, on 13 machines and three for the load. Their hosts took 1 to 3% of the CPU at the median, and up to 28%. No answer was wrong, and no call failed.

| Load; seed | Launches a second | p50; p99, ms | Each kind's p99 | 403s; their p99 | Cores |
|---|---|---|---|---|---|
| `tight` and `bursty`, and a giant at 9%; 9813 | 561 | 6.8; 154 | 102, 450 and 67 | none | 23 |
| The same, with the giant at its limit | 561 | 8.9; 614 | 111, 270 and 934 | 262; 1,012 | 24 |
| `full`, and a giant at its limit; 9812 | 336 | 8.2; 773 | 550 and 889 | 2,328; 944 | 20 |
| The tools' load; 9811 | 566 | 8.9; 412 | | 18; 1,998 | 39 |

The rates and times are of launches at their own site, with those that were refused.

- **A giant at its limit** got no 503, and its 403s came within the target of 1.2 s. It took `tight` from 102 to 111.
- **In `full`,** three in ten of 1,000 tenants have a limit below their peak. Launches with rights in hand had a p99 of 36, but the fleet took about 1.4 times the CPU for each launch.
- **`bursty` owes its tail to one burst of 229.** Most of its time was spent connecting, or outside the handler. One process of the load makes those handshakes, and its start of 1 s is too short for them.
- **The tools' load** had a p99 of 86 at the sites of quiet machines. One machine lost 28% of its CPU, and its sites had 1,141, mostly in forwarding. A new port's p99 was 735, and that of a launch that moved its port 513.

We first tried one machine of 32 cores. `tight` and `bursty` overloaded it, as its host took 23%, and a third of the launches failed. `full` had a 403's p99 of 5.9 s there, with a typical commit of 45 ms.
