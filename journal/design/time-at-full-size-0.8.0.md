# Where the time went at full size in 0.8.0

**Decision.** This is the baseline for 0.9.0. The tail is a large tenant's wait for quota rights, so that comes first. The typical launch
waits for cores and hops, so each call must cost less.

**Result.** The launch p99 is 2,384 ms at 300 sites, which is over 30 times its limit, and 1,000 sites do not carry the peak. No answer
was wrong, in 8.6 million calls at 300 sites and 4.5 million at 1,000.

These are single runs of 723977d7 (0.8.0) under a load that was written outside the project, with 1% loss and HTTPS. The fleet had 48 machines of 8 cores, with each site whole on one, and each peak's load had four more.
**Their hosts took 10% of the CPU at the median, and over half at the worst,** so the times are worse than a fleet's own machines would give. Times are in ms.

## One launch

The parts are means, from the client's clock and the reply's `Server-Timing`. "Outside the handler" is the network to the site (2 ms or more here), the socket's queue, parsing, admission and the reply.

| | 300 sites, the peak | The same, less the quarter of tenants that has the largest | 1,000 sites, the peak | Limit |
|---|---|---|---|---|
| Launches timed, at their own site | 202,783 | 136,453 | 132,098 | |
| p50; p90 | 17; 214 | 11; 81 | 120; 873 | 1.5, and the client's round trip |
| **p99**; p99.9 | **2,384**; 4,568 | 446; 2,455 | 8,521; 11,239 | about 70 |
| Typical: outside the handler; forwarding; committing; rights | 8.7; 2.2; 5.5; 0.1 | 5.3; 1.6; 3.8; 0 | 45; 14; 23; 27 | |
| Slowest 1%: rights | 2,644 | 107 | 61 | |
| Slowest 1%: outside the handler; forwarding; committing | 160; 106; 50 | 288; 303; 212 | 1,260; 444; 185 | |
| Slowest 1%: connecting; earlier tries | 133; 287 | 234; 46 | 1,813; 6,784 | |
| Launches that waited for rights, % | 21 | 11 | 29 | |
| The p99 of that wait alone | 2,134 | 147 | 744 | about 70 |
| Each site's own p99: at half of the sites; at 90%; the last | 2,081; 3,582; 8,474 | 156; 793; 3,425 | 694; 2,588; 15,961 | |

The limit of 1.5 is a Python program that only does a launch's hops and its sync. That of 70 is a quota policy that is told the true odds of the family of loads.
The 1,000 sites had 400,000 VMs and 6,700 projects, which is well under their target.

**Why the last were last.**

1. **One tenant's rights collapsed.** The largest tenant sends 14% of the launches, at all 300 sites, and had 9% of its quota spare throughout. For 130 s, nine in ten of its launches waited, with a p99 of 3 to 5 s.
   Then that fell by itself to between one and five in ten. It had 89% of the slowest launches. An event model shows the same symptoms once leaders' steps take time: a late centre is replaced, and each new one recalls the spare rights into its queue.
2. **A slow machine is a slow site.** Without that quarter of the tenants, the p99 was 255 at sites whose machine lost under 3% of its CPU, and 775 where it lost over 25%. A site has little slack, as each call passes through several Python loops in turn.
3. **At 1,000 sites the machines were full.** Five sites had 71% of the slowest launches, and those were mostly retries after 429s.

## The machines

Each spread is the median process, the 90th percentile and the busiest. A disk write took 0.4 ms at the median machine, and 4 at the worst.

| | 300 sites, the peak | 300, twice the peak | 1,000, empty, just started | 1,000, the peak |
|---|---|---|---|---|
| Machines idle, %, at the median and the least | 59; 20 | 47; 17 | 51; 15 | 24; 3 |
| Cores: site nodes, computing; in the kernel | 60; 15 | 87; 21 | 48; 12 | 106; 23 |
| Cores: index nodes; other region nodes; agents | 7.8; 1.8; 2.4 | 11.6; 1.7; 4.0 | 23; 14; 1.4 | 30; 15; 3.2 |
| **Cores in all,** without the lab's relays | **87** | **125** | **98** | **177** |
| The lab's relays | 7 | 7 | 19 | 25 |
| A site node's loop on a core, % | 6; 14; 42 | 9; 19; 49 | 1.7; 3; 7 | 3; 7; 36 |
| The same, waiting for a core, % | 2; 7; 25 | 4; 18; 52 | 1; 6; 29 | 10; 42; 86 |
| Its wake-ups a second; its MB, at the median | 150; 124 | 249; 132 | 52; 108 | 94; 154 |
| An index node's loop on a core, % | 24; 31; 36 | 36; 49; 50 | 24; 35; 45 | 32; 38; 46 |

The rest of a loop's time is spent waiting for messages. The floor for 300 sites at the peak is an estimated 11 cores in Python. This load sends no `changes-since` polls, so it flatters the index.

**Twice the peak did not break 300 sites.** For 90 s, a second set of tenants sent another 2,000 launches a second. The first set's p99 was 418, as its largest tenant had recovered by then, and the second's parts had 571 to 881.

## A fleet of 1,000 sites

| Phase | What happened |
|---|---|
| Starting | Half of the machines, and 90%, were ready after 219 s, against 25 s for 300 sites. The last gave up after 313 s on a region's node that kept resetting connections. |
| Empty | With no project or VM, it used more cores than 300 sites do at their peak. That was within two minutes of the readiness check, whose lists make every node ask every region for that long. Real clients' lists would do the same. |
| Making projects from 2,048 clients at once | Every core was full, 173 of them in site nodes. Regions gave 429 or no answer, until the load gave up after 75 s. |
| After that | Links were declared dead and dialled again for at least a minute. Handshakes were 8 to 14% of the busiest nodes' samples. |
| Making 48 projects a second | It worked, and cost about 43 further cores. |
| The fill | Three of the load's four parts ended after 113 to 127 s, and the last after 186. |
| The peak | 1.5% of launches failed. Six in ten fleet listings named a site as unavailable, though none was cut. |

The causes are in the design. A node that is unsure asks every region, lateness makes more traffic, and each index node decodes every row and tracks every site.

## The same load on one machine, beside 0.6.0

These are 100 sites on 32 cores that ran nothing else, in turn, on two seeds. In a third pair the host took so much CPU that neither version finished its set-up.

| | 0.6.0 | 0.8.0 |
|---|---|---|
| Launch p99 | 131, 147 | **516, 1,043** |
| Launch p50, after the first 15 s | 6.0, 4.4 | 27.5, 17.0 |
| The p99 without the wait for rights, likewise | 62, 45 | 483, 344 |
| Status p99 | 17, 11 | 112, 233 |
| Cores, with the relays, of 29 | 18.5, 16.8 | 22.7, 22.5 |

So a quarter more CPU, on a machine that was already 60% busy, made the tail four to seven times longer.
