# Going around a slow member

**Decision.** A member that refuses a call for want of CPU names itself. The caller then tries another, and asks that one last for 5 s.
The refusal is final only once most of the group has said the same.

**Result.** With one node of every group running a tenth of the time at the peak, no call failed at the other nodes, where 128 had.

## The problem

A call to a group ended at the first `Overloaded`, so that overload would not multiply calls. A slow node therefore failed more calls than a dead one,
and its `/healthz` kept its clients coming.

## Options

| option | verdict |
|---|---|
| Try every member after any refusal | Not built. It triples the calls to a group that is really full. |
| Pay for each further try with a permit | Not built. Permits cover a tenth of the calls, and a slow member gets a third. |
| **Remember who is slow** | Chosen. In a test of a group that is slow all over, refusals stay under 1.2 for each call. |

A leader refuses none of its followers' writes, as they have nobody else to ask. Their turns already bound its queue.
`/healthz` asks the site's other nodes, and fails only if one of them has room.

## Figures

`benchmarks/lost_machine.py --seed 377`, on six sites with 1% loss and four cores of a shared machine. Each row is one run.

| fault | code | failed calls | launches in the first 6 s: p99; slowest |
|---|---|---|---|
| Slow for 14 s | `3039912` | 128, all 429 | 361 ms; 1.13 s |
| | Now | 0 | 334 ms; 0.75 s |
| Killed | `3039912` | 0 | 37 ms; 48 ms |
| | Now | 0 | 35 ms; 155 ms |

The killed nodes were those that had just been slow, so most or all of them had handed over their leadership. Those rows say nothing of a leader's death.

## What we got wrong

- **A slow relay still shed calls.** In a split it was the only way to a site, and a recorded run showed four 429s. A relay now passes every call on.
- **A slow leader won its place back** in a chaos run, which left its site without a leader for 3 s and failed seven reads from other sites. A node that is short of CPU
  now waits before it stands after losing its place, and a candidate never does. The simulator did not reproduce it, so that cause is reasoned and not shown.
- **Stops of 0.9 s in every second never showed,** as the node's timer of 1 s always rang while it ran. Every fourth sleep now also wakes in between.
