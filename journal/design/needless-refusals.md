# Refusals by nodes that were only catching up

**Decision.** A node no longer takes a freeze, a slow second or the start of its workers for an overload. The price is that a slight overload is recognised up to 2 s later.

**Result.** In two pairs of small labs under freezes and reboots, 429s fell from 785 to 204 and from 2,087 to 709. An API worker's imports take 0.58 s of CPU in place of 1.56.
**The fleet's steady use of CPU is unchanged,** so 40 sites still do not leave a third of 32 cores idle. No figure below shows the new rules at that size.

## The problem

`verification/one_machine` with seed 760080400 had 268 unexcused 429s. That history was not examined. A second run of the seed, at `8ce12c95`, had 49 violations in 1,683,446 calls.

| Calls | What happened | Why |
|---|---|---|
| 36 | The leader of a busy site gave 429, all in one moment, 6.4 s after a reboot that left its third node dead. | Its queue of about 43 requests had stood for a second. It had called for workers 4.5 s before, and allowed them 3 s. They had not yet begun to serve. |
| 2 | A status call through another site got 429, as a node of its home thawed. | That node refused what had lain unread for over 3 s, which counted as an overload. It then refused all that had waited 50 ms. Its timers were on time, so the caller did not try another member. |
| 9 | A status call got 503 in the closing flood of deletes. | In the three calls that we traced, two members refused, and the third was still silent after 4 s. The silence decided the answer. |

The times and counts are from the history and the logs. We inferred the rules from the code, and then reproduced each in a test.

**We expected the listing index, as at 300 sites, and were wrong.** No 429 under the load had the words of an index's own queue.
The same rules also refused over 1,500 calls at that busy site while the machine was under 15% idle, which the check excuses.

## Where the CPU goes

The machine was 16% idle under the load. These figures are from `ps` every 30 s, which misses a process's last seconds. The checker runs only after the load.

| Processes | Cores |
|---|---|
| Nodes and agents | 20.4 to 21.1 |
| The load | 1.6 to 1.9 |
| The WAN's relays | 1.1 to 1.3 |
| API workers, of which there were 4 to 11 | 0.3 to 0.9 |

A profile of three sites' nodes in a smaller lab had 5,946 samples, and was as flat as [earlier ones](quiet-sites.md). The event loop itself had 41%, writes to links 9%, writes of answers 5%,
and handing a write to the disk's thread 5%. Apart from reading links, no other function had 1% of its own. Those samples include waits for a core.

One waste did show. With `PYTHONDONTWRITEBYTECODE` set, a checkout had no bytecode, so each worker compiled the source as it started.
Its imports took 1.56, 1.55 and 1.60 s of CPU, against 0.57, 0.56 and 0.62 with bytecode, in alternate runs. `make setup` now compiles the source, as installing a wheel does.

## What each rule gains

Each row is that rule's own simulated test, without it and with it. The tests were built to show the fault, so they say nothing of how often it comes.

| Rule | Needless failures |
|---|---|
| A request that has run out of time begins no overload. | 153 of 400; none |
| Free turns are given out before anybody is shed. | 48 of 48; none |
| A queue of up to 192 may stand for 3 s, in place of 1. | 144 of 600; none |
| A queue counts as a burst until 3 s after the first workers are ready. | 372 of 900; none |
| For 10 s after a stall, a node names itself in a refusal, so its caller tries another member. | A third; none |
| A read that a full group has refused gets 429, although one attempt is unanswered. | It fails as before, but its client is now told to slow down. |

The 192 is four rounds of turns. We chose it after seeing that most of the run's brief spells had shed 40 to 170 requests, and tried no other value.

## In real labs

Old and new labs of three sites ran side by side, on three cores each, and exchanged cores for the second seed. They ran `skerry lab chaos --kind tight --fullness 0.2 --sites-a-deck 1`,
with only `pause_leader` and `pause_minority`. Seed 9101 also had `reboot_with_one_dead`. Their cores were 10 to 12% idle, and tests at the lowest priority shared them for part of the time.

| Before; after | Seed 9101, 90 s | Seed 9102, 60 s |
|---|---|---|
| Bytecode | In neither | In the new lab |
| Calls | 97,244; 99,651 | 83,530; 88,191 |
| 429s | 785; 204 | 2,087; 709 |
| Those that only the busy machine excused | 90; 0 | 51; 0 |
| 503s and 504s | 1,139; 796 | 322; **414** |
| Calls over 10 s, all at a node that was out or just back | 839; **1,209** | 1,492; **1,726** |
| Violations | 4,965; 4,934 | 0; 0 |

So a thawed node's own clients wait longer, probably because it now serves more of its backlog.

Seed 9101 failed in both versions. Its reboots overlapped and took the only region's power, and that region then waited for the site that is cut throughout.
That brought most of the 119 and 71 unexcused 503s and 504s, and ended both runs before they deleted their VMs, which the check counts as leaks.

## What remains

- A busy site that has lost a node can still fall behind for over 3 s, and then refuses calls.
- A write in a flood can still get 504 when one member is silent, as its outcome is unknown.
- A node now [makes room before it counts as slow](short-of-cpu.md#two-tests-that-passed-by-luck), but no sooner than it did. Judging its crowding as requests arrive might help, and was not tried.
