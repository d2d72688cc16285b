# Reflexes

A link answers a peer's request for a confirmation in C, with bytes that its replica left there. A status read's CPU fell by 3 to 11%, to 0.77-0.88 ms,
and its bytecodes from 3,090 to 2,670. The target of 0.35 to 0.5 ms is **not met**.

## The problem

A node confirms each status read with a peer, whose Python wakes on cold caches to say what it said last time. There are nine reads to a launch.

## The options

| Option | A read's CPU, ms | |
|---|---|---|
| 0.8.0 | 0.93, 0.93, 0.85 | |
| This release, without reflexes | 0.96, 0.91, 0.87 | |
| **Reflexes** | 0.86, 0.88, 0.77 | Chosen for now |
| A thread that answers datagrams, while the reader waits in place | 0.58, 0.62, 0.56, from 0.92 | A prototype, on another machine |
| That, and a short path that keeps replies | 0.30, 0.36, 0.21 | The same |
| A lease | 0.51, 0.58, 0.40 | Six stale reads in six, after a frozen clock |

The first three rows are three runs of 360 reads at 60 a second, less the idle cost, with the labs taking turns on a crowded machine.

A reflex needs no new port, key, message or thread. It uses the link's TLS, is cut when the link is, and sends what 0.8.0 sends. It runs on the replica's own
thread, between its steps, so it cannot race with a vote. The simulator's links call the same C, and a planted bug that leaves an old commit there is caught.

It costs a lone life about 400 bytecodes, to move the commit in each follower's reflex. One read wins that back.

## Wrong guess

We expected it to get most of the thread's gain, as the peer runs no Python in either. It got a quarter. The peer still pays for its loop, TCP and OpenSSL,
and the reader still wakes a second time and goes through Raft. We did not measure those apart.

## Not built

- **The thread.** It needs a port between a site's nodes, a keyed seal on each datagram, the lab's cuts, and a twin in the simulator. The reader must not wait
  in place on a real network, and what it gains without that has not been measured. `Reflexes` already keeps the numbers that it would give out.
- **The short path as the only way to read a status.** Rendering is a fifth of a read's bytecodes, and the bench's reads would find three replies in ten kept.
