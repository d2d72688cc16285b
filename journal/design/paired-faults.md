# Pairing faults with the requests that they endanger

**Decision.** Some of the simulator's faults now send the very requests that they put at risk (`simulation/scenarios/traps.py`).

## The problem

The hunt for planted bugs took 7,400 s of CPU, more than any other step of CI. Four bugs needed 95 to 240 seeds each, and the hunt gives up at 600.
Every commit changes what a seed does, so some commit was bound to miss one. It also meant that CI's few dozen seeds would usually miss a real bug of those kinds.

## What was tried

Each figure is from one run, so the rates are rough.

| Planted bug | First seed that caught it before | Change | Afterwards |
|---|---|---|---|
| A worker reads with no quorum | 240 | Cut a node off, rename a server, and read it at that node | 2 of 12 seeds |
| A lower limit is confirmed before its recall | 95 | Cut a site off, lower the limit, and launch there | 3 of 12 seeds; seed 24 on a later commit |
| A waiting step makes a blank disk | 161 | A host that is wiped during a step mostly returns at once | 2 of 24 seeds |
| A poll goes by stamps alone | 130 | Poll once more after the storm | 1 of 12 seeds; seed 50 on a later commit |
| A timeout counts from a call's arrival | 6 | Hold a change at a frozen node, or on a blocked link | 1 of 52 seeds over three versions, so it was dropped |

A cruder plant would have been caught sooner too, but would have said less about the checks. A list of lucky seeds would not outlive one commit.
