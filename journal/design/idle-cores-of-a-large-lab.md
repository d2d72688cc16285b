# A large lab's nodes wait while cores are idle

**Decision.** The lab's scheduling stays as it is, and `verification/one_machine` still fails. Two ways of giving the nodes the idle cores gave fewer 429s, but neither passed.
Both also left under 15% of the cores idle, at which the checker excuses every 429.

## The runs

Each ran once on a virtual machine of 32 cores that ran nothing else, with Linux's `sched_autogroup_enabled` on in its image. All but the first three had a script beside them that read each process's CPU time every 2 or 3 s.
No run with a verdict lost data or gave a wrong answer.

| Code | Seed | Host's wait, s | Idle, % | Violations | Calls without the excuse of busy cores | All 429s |
|---|---|---|---|---|---|---|
| `ca6c6c11` | 760080400 | | | No verdict: a timeout of 470 s ended it | | |
| `ca6c6c11` | 731552901 | | | The same | | |
| `ca6c6c11` | 744018377 | not kept | 15 | 385 | | 5,862 |
| `ca6c6c11` | 744018377 | 284 | 14 | 7,025 | | 32,130 |
| `ca6c6c11` | 744018377 | 127 | 15 | 1,034 | | 5,287 |
| With a session for each process | 744018377 | 41 | 6 | 14,098 | 14,219 | 720 |
| With the lab's session at niceness -10 | 744018377 | 873 | 10 | 238 | 1,175 | 1,784 |

## Why the hottest site lacks CPU

In the run with 1,034 violations, the site nodes' event loops together ran on 17 cores, and on average 50 of them were waiting for a core. Yet nearly five cores were idle.
The hottest site's nodes were ready to run for 92 to 94% of the time after its leader's death, and ran for only 30 to 42%.

Linux shares CPU between sessions first. The lab's 170 processes are one session, while each relay and the load have their own. So a core that holds a relay or a sender looks heavily loaded, and probably gets few nodes even while it is idle.
We infer that from the two tries, which both lowered the idle share. We did not trace the kernel's balancer.

## The unexcused calls

| Run | Calls | Answer |
|---|---|---|
| 1,034 | 912 | 429 from the queue for turns, at the hottest site, in the 7 s after its leader was killed |
| | 37 | 429 to a paced project |
| | 17 | 503 at two sites, 5 to 6 s after their nodes had restarted |
| | 13 | 503 in the floods that begin and end the run |
| | 1 | Writes resumed 1.11 s after that same kill |
| 7,025 | 3,412 | Pages that named sites, mostly in two spells of about 20 s |
| | 944 | 504 to writes, and 503 to listings, after over 8 s. Many were at a few quiet sites with no fault. **Not traced,** as the next run had no such spell. |
| | 791 | 429, mostly at the hottest site |

Those are only the largest groups. We saw no shedding rule refuse without a queue.

## What we tried

- **A session for each process.** The ten largest spells were all 503s in the opening flood, from launches that could not check their quota. Probably the relays starved, as each then had only one node's share. The fill took over twice as long.
- **A larger share for the lab's one session.** It needs root. Under the load, 937 of the 939 calls that lacked a fault were 429s, nearly all at the hottest site. The opening flood still had 503s. The host disturbed this run.

## What the fixes of 0.8.0 added

One site took 80 launches a second on two cores, twice on 0.7.0 and twice on `ca6c6c11`, in turn, under a sampling profiler.
The leader's loop used 362 and 376 ms a second, and then 398 and 409. The followers' used 235 to 268, and then 271 to 278.

The largest new part is [writing audit entries from a thread](../bugs/hung-disk-freezes-its-node.md), with about 5% of the samples. The code that hands notes to hosts had under 1% in its own lines.
About half of that 5% is the waking of the thread, which a native thread would also cost. Not waiting for it would break a promise, so it stays. 0.7.0 failed this check too, so removing what was added would probably not be enough.
