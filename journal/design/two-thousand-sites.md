# The peak on 2,000 sites

**Result.** 2,000 real sites started in 49 s, and took 100 projects a second beside their fill. **The run has no latencies and no checked answers,** as the load broke down and its results were lost. So the peak is still not shown beyond 1,000 sites.

## Questions for many machines

The index has a native table, and [a project costs a region half as much](cheaper-projects.md). Both are measured only on one machine or in the simulator.

1. Does a fleet of thousands of real sites now carry the peak with every answer checked, and what is its next bottleneck?
2. Does it take 100 projects a second, and at what cost?
3. What do a cut of a tenth of its sites, a lost region and a dead index node cost the others?

5,000 sites need 130 machines for 25 minutes, and the budget that is left is a third of that. It holds 2,000 sites on 68 machines of 8 cores, with ten for the load.

## The run: aa08e71c

This is one run on seed 9909, under Debian's Python, with 1% loss and a giant at 9% spare. It had 300 large sites, 1,700 hubs, 100 regions, 20,000 projects and hosts of 192 vCPUs, which should hold about 700,000 VMs.
All figures are from the fleet's own machines. While the load was timed they were 39% busy at the median, and their hosts took 9% of the CPU, or 40% at the worst.

| Phase, seconds from the start | Half of the machines | 90% | The last | Target | Limit |
|---|---|---|---|---|---|
| Started | 47 | 48 | 49 | 60 at 1,000 sites; 120 at 5,000 | 20 |
| Serving, with the unbuilt site added | 52 | 52 | 52 | | |
| Projects made and VMs filled, at a set pace | | | 336 | | |

On the first machine every group had a leader after 15 s. Adding the first accounts, flavors and images took the next 30, and all machines wait for that.

| Cores | Site nodes | Agents | Index nodes | Other region nodes | WAN MB a second | Dials a second |
|---|---|---|---|---|---|---|
| Empty, while lists were read | 21 | 2 | 3 | 3 | 6 | 12 |
| 100 projects a second, with the fill | 113 to 123 | 5 to 7 | 7 | 31 to 36 | 162 to 188 | 14 to 71 |
| The load's first 45 s | 83 to 107 | 4 | 8 to 10 | 11 | 92 | 17 to 143 |
| The rest of the timing, as the load failed | 73 to 89 | 3 | 7 | 11 to 14 | 67 to 84 | 40 to 83 |
| A tenth of the sites cut | 77 to 82 | 3 | 8 to 12 | 17 to 18 | 72 to 94 | 2,200 to 3,400 |
| The 30 s after the heal | 57 to 59 | 2 | 6 | 10 to 11 | 65 to 84 | 130 to 204 |
| A region lost | 59 to 64 | 2 | 5 | 12 | 46 to 59 | 611 to 962 |
| An index node killed | 56 to 58 | 2 | 5 | 10 to 11 | 46 to 48 | about 155 |

| While timed: the median; 90%; the most | On a core, % | Waiting for a core, % | Links |
|---|---|---|---|
| Site nodes | 1.5; 3.8; 32 | 0.7; 3.2; 18 | 22; 29; 73 |
| Index nodes | 23; 27; 35 | 2.3; 7.8; 19 | 540; 770; 1,045 |
| Other region nodes | 1.8; 4.7; 8.3 | 1.1; 4.7; 18 | 128; 190; 265 |

The rest of a loop's time is spent waiting for messages or disks. A site's node held 158 MB, and a region's 211.

1. **A region took 0.32 cores for 100 projects a second and the fill.** Among 250 regions, 25 a second had taken 0.4. The fleets and machines differ, so that is no measured gain.
2. **No role was near its limit,** but the load was not whole, and was weaker still under the faults.
3. **A cut still multiplies dials,** which ended with the heal. No role's CPU ran away. With half as many sites cut, under the whole load, they had reached 5,600 a second.
4. **The busiest region nodes spend 60 to 70% of their samples in the event loop itself,** so they mostly pay for wake-ups. Among their own functions, passing calls on comes first.

## What went wrong

From about 35 s into the load, traffic fell by a quarter, and site nodes' work fell at every machine that we looked at. Each load machine logged 2 to 46 MB. The ends of three logs showed TLS connections that closed during or after their handshakes. One process of the load died, and no other part had ended its check 300 s after the timing.

**The cause is not known.** No node was short of CPU, so we suspect the load. Each of its 30 processes opens connections to up to 3,900 nodes as calls need them, and opens more when it runs late. A fault of the product is not ruled out.

Near the end, three of the load's machines were seen from outside at 99 to 101% of their memory and 85 to 98% of their CPU, so that process was probably killed for its memory.
On loopback, an idle connection costs the load's client 55 kB, and its handshake 4 ms (1,500 connections, one run). One to each node is then 15 s of CPU for each process, against 20 s of warm-up, but only 0.2 GB.
So handshakes could have made it late, and the memory must have gone to what piled up afterwards. We did not reproduce that.

Those logs were in the results' folder, and too large to fetch. The budget ended before a second try, so they are lost.

## Before the next run

None of this is built.

- Open a connection to each node before the load begins, and give it more processes.
- Have each part save its timed figures before the faults and the last check, and keep its log apart.
- Check the answers before the faults too, and stop the run when the load is late.
