# A live guest arrives paused, and its site chooses the copy

**Decision.** Each agent drives its own QEMU, and only the guest's memory and disks cross, over the agents' TLS. The guest arrives paused. Its source then records that it has not run since,
and only after that does the site tell the target to run it.

**Result.** A real guest kept its TCP connection through three moves. It lost no synced write, and only a host's power cut rebooted it, with either agent, daemon or host, or all the site's nodes, killed at each of four stages (`tests/lab/test_live_migration.py`).

| `benchmarks/live_migration.py`, four moves each | Whole move, s | Longest time with no answer to a ping, ms |
|---|---|---|
| 128 MB, with 1 MB written to memory and to disk | 2.0; 1.8; 1.7; 1.8 | 154; 149; 152; 148 |
| 4 GB, with 1,000 MB written to each | 16.5; 16.7; 17.0; 13.2 | 168; 132; 174; 186 |

The guests were emulated and idle, and both hosts were on one machine with about 50 busy processes on 32 cores. The pause needs at least the last pass of memory, two commits and three synced records, which would be about 20 ms for an idle guest.
That limit is counted, and the rest of the pause was not traced.

## The problem

A drain rebooted every guest. libvirt can move a running one, but by default the target resumes it as soon as it has
arrived. In a prototype, killing the target's daemon at the switch left the guest running on both hosts, 3 times in 3.

## The first draft, which was left out of 0.7.0

It used libvirt's migration with `VIR_MIGRATE_PAUSED`, and ran no guest twice in 18 kills. A connection's longest wait was 0.54 to 0.57 s. But it weakened the isolation between hosts in two ways.

| The draft | Now |
|---|---|
| The source called the target's libvirt, which unfiltered is root there. A filter admitted only the migration's calls and checked the domain's XML, and nobody had reviewed it. | No call crosses, so there is no filter. The target writes the domain from its own instruction, and takes only a machine type and PCI slots from the source. What does cross is read by a QEMU that runs as that guest's own user. |
| A guest that came back hung, as its first host still tracked its connections with their old windows. Every host loosened its tracking. | A host deletes an arriving guest's entries. That also covers a host that crashed before it could delete them at the departure. With it left out, the test's connection broke. |

The price is that the agent sends QEMU's own commands through libvirt, which libvirt marks as unsupported, and which needs its version 8.2. libvirt follows the guest's pause and resumption from QEMU's events, and ignores jobs that it did not start.
That has run only with libvirt 9.0 and QEMU 7.2, and not under KVM.

## Choices

| Choice | Taken | Not taken, and why |
|---|---|---|
| Who is instructed first | The target, which asks the source | Both at once: a server awaits one report at a time. |
| The source's word | A stage of its own, which leaves it paused | Trusting the target's word saves a commit, but the source could then never resume by itself. Cutting its power there would lengthen the pause, and lose the way back. |
| A source that hears nothing | It resumes after 10 s, and its word then fails | Waiting would pause a guest for as long as its site or the target is down. |
| Whether the target has run it | It records the instruction first, so a failure with no record can go back | Asking QEMU: a power cut erases that. |
| A fence near the switch | Both copies stay, and the server awaits a confirmation | Going on or back by itself could erase the newer disk. |
| The target's port | Open, and not announced until the guest runs | A closed one needs the firewall loaded inside the pause. |
| `MIGRATING` | Stored, once the whole fleet knows it | Derived from the task: every filter would need to know that. |
| The CPU | The target must offer every feature of the source | A named model would take instructions from every existing guest. Equal hosts only would stop a move to a host that was just patched. |
| A failed live migration in a drain | The server stays | Falling back by itself would reboot a guest after a passing fault. |

The alternatives were reasoned about, and not built.

## What went wrong

A tester restored sites in the middle of moves, and six guests of 24 stayed paused. A restored site dropped every step that was under way, even after a whole replay. A live migration now goes on.
The simulator had shown two such pairs at rest. I took them for the checker's mistake, since neither copy ran.

Those pauses were measured before it was found that [QEMU 7.2 loses an emulated guest's writes](../bugs/emulated-guest-lost-memory.md). Such a guest is now stopped first, so they show only what a host with KVM or QEMU 9.0 would do.

## What crosses, as a second reader found it

A target can make five calls of its source, and only while the site names it as that guest's target. None reaches libvirt. They give a machine type and PCI slots, which are checked against patterns and ranges and set as XML attributes,
disks' names from a fixed list, and bytes for the two QEMUs, each of which runs as the guest's own user. The target's NBD server listens on a socket that is unlinked once the agent has connected.
So a hostile peer can attack that guest's QEMU, which the guest itself can too. The source makes no call of the target.

## What is left

- One piece of 1 MB is in flight in each direction. The large guest's 2,000 MB crossed at about 125 MB a second, so a guest that dirties memory faster is slowed down.
- A paused guest, one with pins, and an affinity group cannot move live. A move cannot be aborted.
- A drain starts all of a host's moves at once.
