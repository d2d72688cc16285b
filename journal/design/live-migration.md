# A live guest arrives paused, and its site chooses the copy

**Decision.** Live migration was built, and left out of 0.7.0. No test ran a guest twice or lost a write, in 18 kills of real processes among others.
But it weakened the isolation between hosts: it loosened every host's tracking of TCP connections, and its filter of libvirt's calls was new and unreviewed.
The rest of this entry describes that draft.

## The problem

A drain rebooted every guest. libvirt can move a running one, but by default the target resumes it as soon as it has
arrived. In a prototype, killing the target's daemon at the switch left the guest running on both hosts, 3 times in 3. With
`VIR_MIGRATE_PAUSED`, none of 12 kills did. Pings then stopped for 320 to 355 ms, against 85 to 203 ms.

## The design

A restored site takes the copy with the highest generation for the server. So a half-copied disk must never be listed, and a
listed copy must never be older than one with a lower number. The target writes its record only after the source has
recorded its own copy as stopped. That is the state in which a cold move arrives, so the code for restores and fences needed
no new case. Every way back to the source is an instruction, which puts the source's generation above the target's.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Who is instructed first | The target, which asks the source | Both at once: a server awaits one report at a time. |
| The source's word | A stage of its own, before the target runs | Trusting the target's word saves a commit, but fake hosts exchange nothing, and an agent should report only on its own host. |
| The disk's check | After the guest resumes | Before: it runs `qemu-img` four times in the pause. |
| The way across | Three Unix sockets, relayed over the agents' TLS | libvirt's own TLS needs a second authority and open ports. Any local user could reach loopback ports. |
| The target's port | A closed tap until the guest has arrived | An open port: the guard announces a guest when QEMU opens its tap, which is when the copy begins. |
| `MIGRATING` | Derived from the task | Stored: an older index node could not decode the row. |
| The CPU | The host's own, with a digest of its features; `cpu_model` is optional | A named model by default would take instructions from every existing guest. |
| A failed live migration in a drain | The server stays; a cold drain moves it | Falling back by itself would reboot a guest after a passing fault. |

The alternatives were reasoned about, and not built. The price of the relay is that the source reaches the target's libvirt
daemon, which unfiltered amounts to root there. It gets one connection, and only while the site has ordered that target to receive from it.
A drain was at first live by default. But an operator drains a host that they distrust, and that would have given it root on every target, so
a drain now needs `--live`. The target also admits only libvirt's migration calls, writes their arguments itself, and checks the domain's XML against a list.
The target's answers to the source are not filtered, and the agent trusts sockets in a directory that the guest's QEMU can write.

## What went wrong

The first migration of a real guest kept its connection, and the way back hung it. The first host still tracked that connection
with the window that it had when the guest left, so it dropped every later packet as invalid. The guard now sets
`nf_conntrack_tcp_be_liberal`. Deleting a guest's entries when it leaves would be narrower, and was not tried.

Seed 43 of the `guests` scenario failed with the new workload, and live migration was not the cause. A restore forgot that the operator had accepted a
wiped host's disk, so the site rightly refused that host. The scenario's operator never accepted it again, and now does.

## Figures

The draft's test prints these as it runs, so they are observations and no benchmark. An emulated guest of 128 MB
answers each write over one TCP connection once it has synced it. Both hosts were on one busy machine.

| Address | Whole migration | Longest wait for an answer |
|---|---|---|
| Fixed | 2.5, 2.1 and 2.1 s | 0.57, 0.54 and 0.57 s |
| Floating | 3.4, 2.7 and 2.7 s | 1.91, 1.10 and 0.83 s |

The waits include TCP's own backoff. The relay has one piece in flight for each connection, and its speed has not been measured
with a large guest.
