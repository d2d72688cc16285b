# How agents follow their site

**Decision.** An agent's session lives in one leader's memory, and begins with the agent listing its guests. For a
server at rest, the guest is the newer truth. Reports go in batches, at least 8 ms apart.

**Result.** A change of leader, a restart and a restore take one path. At 2,000 simulated launches in a second, the gap
cut report transactions from 392 to 128, and took launch to ACTIVE from 3 ms to 11.

## The problem

An agent has to learn of claims within milliseconds, cost almost nothing while idle, and stay right when the leader
changes, when it restarts, and when the site's store has gone back in time.

## Every session starts from an inventory

The obvious design resumes a feed from the last revision, and reloads if the store is behind the agent. That misses a
store that was rolled back and has since moved past the agent's revision. So a session lives only in one leader's
memory, and each new one begins with the agent listing its guests. A leader change, a restart and a restore then take
the same path, which runs in every fault test and not only after a disaster. The cost is one short transaction for each
host after a leader change.

Two races shaped the protocol:

- An inventory delayed from an earlier try would show deleted guests as unknown and new ones as missing. So the agent
  says hello first, lists its guests afterwards, and may attach each host once in that session.
- A failed boot frees its claim. If the agent retried that instruction while its failure was on the way, a guest would
  run with no claim. So an instruction is delivered once in a session: attaching covers revisions up to the hello, and
  the feed covers those after it.

The design had a host epoch for fencing. It turned out to be unneeded: a tombstone is an instruction with a higher
generation, and reports already name theirs.

## Guests are the newer truth

"Make the hypervisor match the records" is wrong after a restore: it would boot deleted servers on empty disks, stop
running ones and shrink resized ones. The agent is therefore given only the instructions that still await a report. For
servers at rest the records change to match the guests, or go to ERROR. A guest that a host really lost is thus not
recreated by itself; its tenant sees ERROR and decides.

## Reports

Each batch of reports is a commit on three replicas. Reports ride on the next feed request, so a launch costs the agent
one message each way. Under the simulator, at 2,000 launches in one second on one site:

| Least gap between batches | Report transactions | Launch to ACTIVE, p50 / p99 |
|---|---|---|
| none | 392 | 3 / 6 ms |
| 8 ms (chosen) | 128 | 11 / 15 ms |

A lone report does not wait, so the gap changes little at a site's usual seven launches a second. In a one-site lab of real
processes, an idle agent with 40 hosts used 14 ms of CPU in 20 s and 39 MB (one run, on a busy 32-core AMD EPYC).

## Liveness

The feed request is the heartbeat. The leader counts silent rounds of its own timer and not seconds, so a leader that was
frozen for a minute wakes up having seen one round, and blames no host. A silent host keeps its claims: only an operator's
fence says that its guests have stopped.

## A delete stays visible

Removing the record at once would make a delete one write shorter. But quota has to stay charged until the guest is gone,
so with a dead agent a tenant would be over quota with no server to show for it. The record stays, with the task `deleting`,
and vanishes in the transaction that frees what it held.

## How the tests were checked

The first 80 tests passed on their first run, which proves little. We then planted 15 bugs, one at a time, and 11 were
caught. Three of the others were protocol races that a well-behaved agent on a healthy link never produces: a stale report,
an instruction delivered twice, and a rewritten claim taken for an instruction. `tests/compute/test_sessions.py` now speaks
the protocol by hand and catches them. The last, keeping unsent reports across sessions, is still not caught: it matters only
if a restored site reuses the same generation.

The restore tests found a real fault. After a power cut the cross-check ran before the agent had reconnected, and reported a
clean site. It now waits for every host that counts as up, and names those that did not answer.
