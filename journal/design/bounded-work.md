# No call may stall a node

*Admission's weights are superseded by [charges](charges.md).*

**Decision.** Work whose cost grows with what a tenant has built runs in slices of 1 ms, in one lane, or gets an index
or a window.

**Result.** At ten times the usual size, no flood causes an election or fails a neighbour's call, where stalls had
reached 4.5 s. Two aims were missed: a turn can still take 81 ms, and a flood raises a neighbour's p99 by far more than
twofold.

## The problem

[Timing each route once](calls.md) had missed the calls whose cost depends on what a tenant has built, and what happens when
eight clients repeat one. At ten times the usual size, several permitted calls held a leader for hundreds of milliseconds, and some
caused elections. Admission did not notice, because eight requests never fill a project's 24 turns.

`python -m benchmarks.floods` builds one site with 400 hosts, 13,000 servers, 50,000 projects and 50,000 images. It times every
route, and then floods the leader with each dear call for 3 s, beside a second tenant. It runs in the simulator, on an event loop
where work takes the CPU time that it really used. Sockets, TLS and disks are left out.

These are single runs, side by side on a shared 32-core AMD EPYC, in ms. The stall is the longest turn of any site node's loop. With
no flood, the second tenant's status p99 is under 1 ms.

| Flood | `d613cf1`: stall | status p99 | elections | `32319f9`: stall | status p99 | p99 after the first second |
|---|---|---|---|---|---|---|
| Single launches and their deletes | 44 | 8 | 0 | 17 | 10 | 13 |
| 20 clients create 500 at a time | 1,181 | 2,841 | 2 | 29 | 26 | 22 |
| Launches into a soft-affinity group of 4,000 | 112 | 98 | 0 | 17 | 11 | 9 |
| Launches into a nearly full network | 364 | 916 | 1 | 19 | 18 | 19 |
| Find an image by name | 628 | 1,644 | 1 | 3 | 3 | 3 |
| An admin lists images | 4,463 | 4,458 | 1 | 9 | 2 | 2 |
| The doctor | 216 | 3 | 0 | 4 | 3 | 1 |
| Pages of 1,000 servers | 72 | 84 | 0 | 36 | 54 | 1 |
| Pages of 1,000 ports | 66 | 158 | 0 | 27 | 26 | 5 |
| Hypervisors with their servers | 264 | 363 | 1 | 22 | 52 | 51 |
| All 50,000 projects | 206 | 259 | 0 | 28 | 43 | 48 |
| All role assignments | 57 | 156 | 0 | 9 | 3 | 3 |

The changes below were measured only together. None of the floods now causes an election or fails a call of the second tenant. **Two aims are missed.** Some turns still take
tens of milliseconds, the longest being 81 ms when eight admins begin to page through all servers at once. And a flood that fills the
core raises a neighbour's p99 of 1 ms by far more than twofold.

## What was chosen

| Kind | Chosen | Not chosen, and why |
|---|---|---|
| Lists and checks that must read everything | One lane in each process runs slices of 1 ms, with a rest after each | Each job pausing by itself, as the lists of projects did: eight jobs made turns eight slices long |
| A tenant's images | The stored index by owner, and an index of shared images in memory, kept by the feed | A stored index lacks the rows of earlier releases, and an old leader would not keep it during an upgrade |
| Placement | A window of 64 hosts that moves round the site, and a heap within it. Members are counted for one host at a time | An index on free room [writes twice the keys](placement.md). Stored counts of members have the same trouble with old leaders |
| Addresses | Count each /24 by two searches of the sorted keys, and read only one that has room | A list of free addresses is one more thing to store, and to repair after a restore |
| Creates of many servers | One transaction still, in turns, with ten times its length left for others | Several transactions would end the promise of all or nothing. One of 500 takes 12 to 23 ms |
| Admission | A project's turns are divided by the average work of its latest requests | A budget of work a second would refuse a large tenant while the node is idle |
| A network that is full | It widens, and keeps its gateway | A second subnet would avoid overlaps, but every port would need its site's settings to name its subnet |

## What we got wrong

- **The doctor first copied the store's keys**, to have one state to check. That took 44 ms. A frozen view now keeps only what later
  entries overwrite. The benchmark then showed that every snapshot made the same copy, in 45 to 190 ms, so snapshots use the view too.
- **Long jobs first shared the lane equally.** Eight lists of all projects then ran out of time together, and none was answered. An
  owner's jobs now run in order.
- **The rest after a large create first held up every slice**, so a flood of creates would have starved snapshots and other tenants' lists.
- Slices cost CPU. A whole list of 50,000 projects takes 590 ms of it, where it took 200.

## A thousand accounts at once

An earlier run, with 60 sites on 12 busy cores, lost regions' leaders when an admin created 1,000 projects and users. With 21 sites
under the peak load on 4 cores, we saw no change of leader, in one run each of `d613cf1` and of newer code. The projects took about 3 s,
and their cost was spread evenly over all processes, as each keeps a copy. So the elections probably came from a machine that was
short of CPU, but that is not shown.

The newer run did end 50 of its users in 503 or 504, most for lack of time: 64 passwords that wait for a starved core can use up
a request's 8 s. A password that has waited 3 s now gets 429.

## What is left

A launch that fits no host reads them all, which takes about 1 ms for 400. The dictionary of all keys pauses a replica for 10 to 20 ms
when it grows, as far as we can tell from where those pauses fall. A replica that sends a snapshot to another still copies that dictionary.
