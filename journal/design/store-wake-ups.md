# What a site's store costs, and how it compares with etcd

**Decision.** A leader asks one eager follower, and the other catches up with the heartbeat. There are no read leases.

**Result.** A write is two messages and two syncs. The store takes under a third of etcd 3.4's CPU, and met
the target of half its p99 in three runs of six.

## The problem

A site does 27 writes and 67 reads a second, so a replica sleeps between nearly all of its messages. On the machine
used here, a 32-core AMD EPYC virtual machine shared with other work, a timer that wakes an idle event loop and does
nothing costs 180-200 µs. The number of wake-ups is the cost, and batching has nothing to batch.

## What the protocol does about it

In a textbook group of three, a write is two appends, two acknowledgements, two commit notices and three syncs. Here:

- The leader asks one follower, the **eager** one. The other gets entries with the heartbeat or when it reads, and syncs
  them only when asked for an acknowledgement, every third heartbeat.
- If the eager follower takes 5 ms, both are asked, and the quicker one becomes eager.
- The commit index rides on the next message.
- A follower's read is one request and one answer, which brings along any entries that it lacks.
- A heartbeat is usually not answered, and a follower moves its election timer rather than letting it fire.

So a write is two messages and two syncs, and a read is two messages; a test counts them. What each rule gains by itself was not measured. Regions ask every follower at
once, because with 1% loss the second-quickest of four is much better than the slower of two.

This has two prices. A watcher on the lazy follower runs up to a heartbeat late. And an acknowledged write is usually on
exactly two disks for the next 750 ms, where eager replication would soon have it on three.

## A wrong guess about where the time went

The first version used 0.19 cores a site, and `perf` put 57% of that in the interpreter. So the steady path was
rewritten to make fewer calls: reads got small messages of their own, a received message advances the replica at once,
the writer became a callback, and rare checks moved to a review five times a second. Run side by side, that saved 7%
(0.494 against 0.461 cores for three sites), and no one of the four was measured alone. Most of the cost seems to be paid once a
wake-up, whatever runs in it. A later profile of whole nodes under the peak load was flat, with no function of the
store or its disk above 3%.

Two more ideas gave nothing: io_uring for the sync ([store-files.md](store-files.md)), and joining the leader's replies
into fewer TLS records at 8,000 writes a second (2.51 against 2.49 cores, one run each).

Read leases would remove two of a read's three wake-ups. They were not built, because safety would then rest on clocks.

## Beside etcd

`experiments/etcd/compare.py`: three sites of each, at the same time, for 30 s. Skerry's CPU includes its load
generator; etcd's leaves out its clients, which took another 0.6-0.7 cores.

| load average | cores, Skerry | etcd | write p50, ms | etcd | write p99, ms | etcd | ratio |
|---|---|---|---|---|---|---|---|
| 17 | 0.43 | 1.48 | 2.7 | 4.5 | 7.3 | 19.7 | 0.37 |
| 24 | 0.40 | 1.36 | 2.7 | 4.5 | 8.9 | 14.7 | 0.60 |
| 29 | 0.43 | 1.36 | 3.3 | 5.3 | 13.2 | 24.9 | 0.53 |
| 56 | 0.40 | 1.37 | 3.7 | 6.5 | 16.1 | 38.0 | 0.42 |
| 99 | 0.39 | 1.36 | 3.4 | 6.0 | 20.4 | 32.1 | 0.63 |
| 84 | 0.38 | 1.29 | 3.5 | 6.4 | 13.7 | 41.8 | 0.33 |

Idle, the three sites took 0.016-0.023 cores, and etcd's 0.38-0.58. The target of half the CPU is met in every run. The
target of half the p99 is met in three of six; both tails grow with the machine's other work. This is etcd 3.4.16, which
is old, and its latency includes a Python gRPC client. More than a quarter of its CPU is spent when idle, on heartbeats
at their default of 100 ms.

## One busy site

At 8,000 writes a second a site needs 2.3-2.4 cores, load generator included. It held that rate in four runs of 24 s,
with a p99 of 113-212 ms, at load averages of about 40 to 90. In a fifth, at about 100, it committed 6,625 a second, shed
the rest with `Overloaded`, and had a p99 of 5.3 s: the limit of 8,192 transactions in flight bounds memory, not delay.
The best p99 seen was 68 ms, in a 9 s run on a quieter machine. With Python's default garbage-collection thresholds two
such runs gave 0.5 and 1.8 s, so the experiment uses the node's.

A sixth run ended with 323 unknown outcomes and no fault. That was the experiment's own bug: a replica that had
finished blocked on printing its results while another still needed it.

## Failover

Heartbeats every 250 ms keep an idle site under 1% of a core, and leave room for a 600-800 ms election timeout inside
the promised second. A paused leader costs that timeout: in 20 trials the longest wait was 800 ms at the median and
887 ms at worst. A killed one closes its connections, and followers then ask for pre-votes within 120 ms: 130 ms at the
median, 190 ms at worst. A follower that lost only its own connection is refused by the other.

Short timeouts invite election storms on a busy machine, so three rules tell "slow" from "dead". A timer that fires late
is forgiven once, since the heartbeat is probably waiting in the socket. Late heartbeats stretch the timeout for a few
seconds. And a leader counts silence in its own heartbeats, not in seconds.
