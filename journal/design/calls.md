# What every call costs

**Decision.** Every route is timed by `benchmarks/calls.py`. Keystone's whole lists are read 1,000 rows at a time, and
hypervisors are looked up by name.

**Result.** The median call takes 0.3 ms of CPU. At ten times the usual size, the longest stall of those below fell from
549 ms to 80. [A later look](bounded-work.md) found the calls that this missed.

## The problem

The load test covers five kinds of call. A node serves everything on one event loop, so any other call that runs
long delays all of them. A site's leader that stalls for about 350 ms can also lose its place: heartbeats are 250 ms
apart, and an election starts after 600 ms of silence.

`python -m benchmarks.calls [--scale 10]` sends one working request for every route, 168 in all, and checks each
status, and the count of VMs. The usual size is one site with 40 hosts, 1,300 VMs, 5,000 projects and 500 users.
It runs the production code in the simulator, so CPU time is real but leaves out sockets, TLS and disks. A *stall*
is the longest that the call keeps one node from other work.

Figures are medians of three, on a 32-core AMD EPYC with a load average near 90. The same call varied up to twofold
between runs, so only large changes mean anything.

## Calls

The median call takes 0.3 ms of CPU at the usual size and 0.5 ms at ten times it. These are the dearest, as
CPU / stall in ms:

| call | usual, before | usual, now | ten times, before | ten times, now |
|---|---|---|---|---|
| list all projects | 44 / 44 | 40 / 6 | 549 / 549 | 557 / 57 |
| list hypervisors with their servers | 25 / 22 | 14 / 12 | 284 / 274 | 89 / 80 |
| list all role assignments | 11 / 11 | 6 / 6 | 105 / 105 | 87 / 12 |
| list all users | 6 / 6 | 3 / 3 | 74 / 74 | 40 / 6 |
| a page of 1,000 servers, as admin | 18 / 18 | 20 / 20 | 34 / 34 | 34 / 34 |
| a page of 1,000 ports | 31 / 31 | 23 / 23 | 33 / 32 | 32 / 32 |

Keystone's lists have no pages, and a client expects the whole answer, so a limit was not an option. They are now
read and encoded 1,000 rows at a time, with a pause between. That saves no CPU, but the node keeps working. Slices
go by id and are sorted afterwards: by name, a project renamed in between could appear twice or not at all.

The hypervisor list asked for each host by its UUID, which scans all hosts. It now asks by name.

Left as they are: showing a server group scans its tenant's VMs (13 ms for 13,000). Creating a flavor shows 10 to
19 ms at ten times the size, for a reason that was not found; a profile of it alone at twice the size shows no scan.

## Restarts

From a follower's start until it serves and has applied what it missed. This leaves out the interpreter's start.

| node | writes missed | usual: CPU ms | simulated wait ms | ten times: CPU ms | simulated wait ms |
|---|---|---|---|---|---|
| site | 1 | 48 | 586 | 261 | 698 |
| site | 1,300 | 91 | 751 | 235 | 327 |
| region | 1 | 109 | 2 | 664 | 9 |
| region | 1,300 | 110 | 3 | 681 | 3 |

## The command line

Real processes, with compiled bytecode: `skerry --help` takes 0.1 s of CPU, a `lab` command 0.2 s, and `doctor` or
`host` 0.6 s before it does anything. The operator's commands import `node/process.py` for three small functions,
and with it the API, quota and listing packages. That is about a fifth of their import time, and is not fixed.
