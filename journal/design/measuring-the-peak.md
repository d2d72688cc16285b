# Measuring the peak

*The pools that it measures are superseded by [direct payments](quota-direct-payments.md). The method stands.*

**Decision.** The peak is measured on twenty machines, with a burst's connections opened ahead, and beside a run of the
other version.

**Result.** Much of what looked like the fleet's tail was the measurement's. The same design gave launch p99s of 48 to
123 ms, and the same machines later needed 1.45 times the CPU.

## The problem

The headline is a p99 that sits on a cliff. About 0.86% of launches wait for a far ledger, and take hundreds of milliseconds; the next
3% wait for their pool, and take about 40. So the p99 is under 50 ms exactly when all other causes add less than 0.14 points. Most of
what first looked like the fleet's tail was the measurement's.

## What we took for the fleet's

| Seen | Cause | Done |
|---|---|---|
| With rights in hand, a p99 of 26-40 ms on machines that were 80% idle | A burst of 24 opened its TLS connections one after another, in one process of the load | A burst's connections are opened a second ahead. At 300 sites that p99 is now 13-14 ms |
| The quota race took 5.2 and 5.7 s at 300 sites, and under 2 in the simulator | 1,500 handshakes in the racing process; smaller fleets were on plain HTTP | It connects first: 1.6 and 2.4 s. Both are reported |
| A launch p50 of 820 ms in one small lab, and a rolling restart that failed in another | Both in the same 25 s, on a disk that other labs shared. Deleting a lab there stalled it for seconds | Figures come from machines with nothing else heavy to do |
| A launch p50 of 62 ms at 200 sites on one machine, with reads at 2 | Its one virtual disk stops at about 30,000 requests a second | The peak is measured on twenty machines |

Connecting ahead makes the load kinder than a client that opens a connection for each launch. The targets do not say which a tenant
is. We chose the one whose cost is the fleet's, and the manual says so.

## The steps to the headline

300 sites on 16 or 20 machines. Runs of two minutes have one seed each, and seeds differ by about 0.05 points.

| | over 50 ms | p99 |
|---|---|---|
| Pools at the most central site, asked only for the difference | 1.20% | 219 ms |
| A lone site's last cores in its pool, and direct links to pools | 1.08% | 97 ms |
| Asks leave before the commit, and over two connections. Three runs of ten minutes | 0.98, 1.14, 1.04% | 48, 123, 59 ms |
| The same on other machines and seeds, after two changes for faults | 0.94, 0.97, 0.94% | 48, 49, 48 ms |
| The same after more changes for faults, at `cd26069`. One run | 1.06% | 65 ms |

The last three rows are the same design. In the first, waits for rights made only 0.83-0.87 points. The rest came in two to seven single
seconds of each run, in which 4-10% of all launches stalled for 0.2-1.3 s, and reads too. That is the share of one machine in twenty.
We suspected garbage collection and compaction, which a run of two minutes never reaches, but those would stall one site, and the second
three runs had no such second. The stalls were not measured on the machines themselves.

In the last run they were, and **that guess did not hold there**. No machine's probe was over 10 ms late or under 28% idle, and no sync took over 17 ms. Yet 0.22% of launches
took over 50 ms with rights in hand, on top of 0.84% that waited for them, and a status call's p99.9 was 215 ms. That is about one retransmission, so we suspect
losses in the tunnel between a site's replicas. We did not count them, and a stall inside the nodes or an effect of the later changes is not ruled out. With a site's
replicas on one machine, the final code's p99.9 with rights in hand was 29-41 ms, though only at 100 sites and for 45 s.

Three runs that passed by 2 ms were luck as much as design. The target needs the far waits well under 0.8%, so that it has room for a bad second.

## When the machines slowed down

A run of seven minutes at `742047f`, meant to find those slow launches, needed 47 cores where the last had needed 33, and had a p99 of 73 ms. Our first thought was a change of ours.
But the load and the relays had grown by the same 1.45 times, with no CPU stolen. Running 0.2.0 straight after 0.3.0, on the same machines and seeds, settled it: 50.0 and 49.4 cores
against 49.2 and 48.6. So a figure from these machines means little without one beside it, and the load's own CPU serves as a gauge.

That run also logged every slow launch, every pause of a collector over 20 ms, and each machine's retransmissions. No launch with rights in hand took over 181 ms, so the tail of one
retransmission did not come back, and its cause is still not known. The slow launches were instead loans from the pool: 7,000 took 50 to 100 ms, as each hop through the tunnel had
become slower. A margin of a few milliseconds on a near round trip does not survive a slower machine.

## One machine

We expected 300 sites to fit on 32 cores once small labs showed 71-78 ms of CPU for a site and a second. They did not, even with their data
in memory. The cost of a site rises with the fleet (78 ms at 45 sites, 104 at 300), and the load and the relays need five or six cores more.
