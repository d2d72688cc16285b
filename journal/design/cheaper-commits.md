# Cheaper commits

A link's framing is in C, a commit tells only the feeds that it touched, and its other steps are shorter. The targets for a lone life, 42,000 bytecodes and
50 wake-ups at a site's three nodes, are **not met**. Its four commits, each on three disks, stand in the way.

## The problem

Replication and the threads that write files were half of what a life had gained since 0.6.0. It is four commits: the launch, its report, the delete and its report.

## Each change by itself

These are a lone life's bytecodes. The simulator has no TLS, so the link's were counted on real processes.

| Change | Bytecodes |
|---|---|
| A commit tells only the feeds that it touched, in place of looking at all of them | −4,600 |
| A link frames, reads and writes in C (`pump.c`) | −4,100 |
| A query is planned once for each shape, and its rows are decoded with no Python loop | about −1,700 |
| An append that continues the log skips the checks for one that does not, and the like | about −1,300 |
| No [prepared writes](prepared-writes.md) | −400 |
| [The audit entry follows the reply](audit-after-the-reply.md) | −600, and 4.8 of the simulator's wake-ups |
| A write waits for a [party](parties.md), and a follower is answered before the entry is applied | about +700 |
| [Reflexes](reflexes.md) | +400, and −430 for each status read |

**A slow commit made more work.** Counts on real processes showed the witnesses' steward at work in a lone life, which the simulator's did not. A commit that took over 5 ms
made the leader tick, to ask the followers that it had spared. But a site that awaits every replica has spared none. Its first tick now comes when one could be a laggard.
With syncs of 7 to 12 ms in the simulator, a life at the site's nodes fell from 67,200 bytecodes and 56 wake-ups to 53,600 and 49, which is what it costs with quick disks.

Answering a follower first gained 3 to 4% of a lone launch in a prototype. We did not time it again by itself.

A prototype also remembered each resolved flavor and image. The dearest part of resolving was a search of flavors by name, which only a 404 needs. So a launch now reads
both straight from a level copy, and nothing is remembered that could go stale. That was not timed by itself either.

On real processes, a lone life took 63,800 bytecodes and 89 wake-ups, where 0.6.0 took 49,700 and 61, side by side on a crowded machine. That was before slow
commits were spared their ticks. 0.8.0 had taken 74,300 and 101 when the machine was quieter.

## What stands in the way

**Wake-ups.** A life has twelve syncs. On this machine's disk a synced write sleeps three times in the kernel, however it is made:

| Two runs of 300 writes of 900 bytes | Median, µs | CPU, µs | Sleeps |
|---|---|---|---|
| `O_DSYNC`, as the log does | 282, 331 | 85, 90 | 3 |
| `O_DIRECT` too | 287, 335 | 91, 96 | 3 |
| A write, and then `fdatasync` | 277, 332 | 86, 91 | 3 |

With the thread's own wake-up that is 48, and the loops' to hear of them are 12 more, before any message. Submitting from the loop would hide the sleeps in the kernel's threads,
but a hung disk could then stop the loop.

**Bytecodes.** About half of what is left is Raft, the log and their messages, and no function but `Replica._advance` has over 4%. Tuning their Python got a twentieth of that.

Both need fewer commits, or Raft's steady state in C.

- **A boot's report now waits 100 ms for a client's commit, not 10,** at a site that writes over 16 entries a second. At 7 lives a second in the simulator, that took a life from 56,800 bytecodes, 11.2 syncs and 47.6 wake-ups
  to 53,800, 9.5 and 42.1. The site's own nodes have 43,300 and 32.3 of those. A server shows as `ACTIVE` up to 90 ms later there. It does nothing for a lone life, so the ceilings stay.
- **Commit reports on a majority only.** That breaks what lets a site resume with a dead machine, so it was not tried.

Writing a tenant's audit entries 5 s after the reply, and not 1, would save a lone life 2.5 wake-ups and 300 bytecodes. That weakens a promise, so it was not kept. Taking a call's reply before rarer frames saved 80 bytecodes.
