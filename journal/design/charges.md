# Charging a project for the work that it causes

**Decision.** A request carries a ticket into every task, worker and call that serves it. Each process samples whose ticket is running,
every 5 ms of CPU. When it has no room, it paces the project that takes most.

**Result.** No route needs a weight, and a far home and the index protect themselves. No flood that we tried causes an election.
Beside 6,000 launches a second, others' launch p99 is 1.9 times their usual one. **In simulation, where the usual status p99 is 0.8 ms, most floods still raise it 4 to 35 times**, which misses the aim of 2.

## The problem

Admission weighed a request by its bytes and by the servers that it created, and only where it entered. A poll with a small answer
weighed nothing, however much it read, and a flood through other sites met no fairness at its home or at the index. Each new route was a new hole.

## Options

Only the first was built.

| option | why, or why not |
|---|---|
| Sample the running ticket on a CPU timer | It covers child tasks, callbacks and native code, and an idle process gets no signal. The simulator starts no timer, so it stays deterministic. |
| Time each step of a request's coroutine | Two readings of the clock and a Python frame at every step, and it misses child tasks and transactions that run from a timer. |
| Count rows or bytes | That is the mechanism that failed: whatever nobody counts is free. |
| A fixed budget of CPU for each project | It refuses a large tenant while the node is idle. |
| Find the project from the token in each call | A transaction sees its token too late to wait, and a relay sees none. A call's envelope names the project instead. |

A paced project's requests begin one at a time, a gap apart. The gap is their recent mean cost over the share that the project may have.
Holding it back until a debt is paid would release a batch whose cost shows only later, when its pages return from the index.

## What went wrong

- **Samples cannot see a modest neighbour.** One that used 1% of the core was sampled twice a second, so a flood passed for a lone tenant and kept 95%.
  Company is now judged by who has asked.
- **The first version made a flood of launches far worse.** The leader paced it, so followers and workers saw no queue, and passed on 6,000 writes a second for the leader to refuse.
  Others' p99 rose to 11.8 times, where 0.4.0 had 1.8, on a busy machine. Now a process that hears of such a refusal gives the project 6 turns.
- **That rule first applied to every refusal.** In a general overload all projects were reined in, and their reads queued behind their launches.
- Pacing held a flood of detailed pages under the 50 a second at which an endpoint starts to keep its renderings, so each page stayed dear. Now an endpoint that paces anybody keeps them,
  and that flood gets 1,741 pages in place of 97.
- The mean cost was slow to fall once a project's pages were cached, as few of its requests began. The gap now shrinks while the project uses less than its share.

## Figures

`benchmarks/pressure.py flood --seconds 6` on real processes, one run each on an otherwise idle 32-core virtual machine:

| | Others' launch p99, alone | Beside the flood | The flood's launches a second | Cores of the three nodes |
|---|---|---|---|---|
| 0.4.0 | 10.1 ms | 19.7 | 221 | 3.9 |
| With charges | 9.9 | 18.9 | 434 | 2.3 |

`python -m benchmarks.floods --scale 3` in simulation, one run each on a shared machine. Each figure is a neighbour's status p99 after the flood's first second, in ms:

| flood | 0.4.0 | with charges |
|---|---|---|
| None | 0.8 | 0.8 |
| Single launches | 8.1 | 7.0 |
| Creates of 500 | 25 | 17 |
| Brief pages | 18 | 3.2 |
| Detailed pages | 2.3 | 4.0 |
| Hypervisors with their servers | 46 | 10 |
| All projects | 23 | 8.4 |
| Metrics | 31 | 3.3 |
| 1,000 clients create accounts | 45 | 45 |

Other changes came between the two.

`tests/api/test_floods.py` floods each route of the table on a loop whose time is a count of Python calls. A site's leader then keeps at least
a tenth of its core for every route, and with charges turned off it does not.

## What is left

- Pacing leaves a neighbour waiting for at most about one step of the flood, but a step can take 5 to 30 ms, and its usual p99 is 1 ms. Only shorter steps, or a flood held
  under 1% of the core, would meet the aim.
- A flood is found after about 0.3 s, and its first requests run together.
- Work under no ticket is nobody's: threads, and what a change causes in the background. Changes to one reserve are therefore spaced out, and few searches of the audit trail run at once.
- Three projects that flood together each stay under 40% of all use, and get only the round robin.

## A far node that paced nobody

The flood of a site's report failed in one order of the tests. Half of its calls entered at another site, which had room to spare, and the
node that served them queued only the kinds of call that it may shed. It now queues any call from another group for a project that it
paces. The test had hidden this, as it watched only leaders and its floods shared a fleet. Each flood now has its own, and every node is watched.

## Requests that had begun before the pacing

The same test still failed now and then, as Python's own caches change a run's count of calls. On ten other seeds, the nine dearest routes left
less than a tenth of the core in 6 floods of 90, and their median share was 0.81. All nine change the directory. A flood's first requests were
admitted together, queued for their one record, and then ran unpaced for up to 1.7 s.

| Option | Floods over 0.9 | Verdict |
|---|---|---|
| Let a gap shrink by at most a quarter for each request | 10 of 90 | My first guess was that a lull let in a burst. Mostly, nothing new had begun. |
| **An edit that has queued for its record waits for its project's gap, or 0.1 s** | 1 of 90 | The median is 0.69. The one left was a change of network limits, which did not queue. |
| Also wait before each confirmation | 3 of 90, on three network routes and 30 seeds | It was 2 of 90 without. |
| **Changes of one project's network limits queue too** | 0 of those 90 | The highest is 0.85. |
