# The default quota class is copied into a project when it is made

*Partly superseded by [records passed over in an upgrade](../bugs/records-passed-over-in-an-upgrade.md): a site now fetches a class that it passed over, none is set during an upgrade, and a read of the defaults stays at its site.*

**Decision.** The class is one directory record. A new project takes its three limits from it, in the transaction that makes the
project, and keeps them. Making a project costs no more round trips than before, and does not need the class's region.

## The problem

Every new project got 4,000 cores, and nothing could change that. An operator who lets customers sign up had to lower each project
afterwards, and until then it could spend the lot.

## Options

| Option | Why not |
|---|---|
| As in Nova, the class applies to every project with no limit of its own. | A lower limit is true only after a recount at every site that holds the project's rights. One `PUT` would start that for every project, and could not say when all were enforced. |
| Make the project, then set its limits. | A failure between the two leaves a project with 4,000 cores. |
| Read the class from its home for each new project. | One region that is down would stop new projects in all the others. `tests/waits` allows a new project only its own region. |
| Use only the site's copy. | A site of 0.6.0 passes over a kind of record that it does not know, and never asks for it again. A site that was cut through the upgrade would give built-in limits for ever. |
| **The site's copy, or if it has none, the region's log.** | Chosen. A region keeps log entries of every kind, known or not. A site that has the record got it after its upgrade, so it also gets each later change. |

The price is that a change takes the directory's usual time to reach another endpoint, as a flavor's does.

## What went wrong on the way

- The first version of a reset read the class from its home if the site had no copy. `tests/waits` counted a ninth round trip where
  eight are allowed. Now the reset tells the project's region to use its own log.
- A restore can lose the class's first version while a site that is down still has it. Setting one limit then made the class afresh,
  and the newer whole would have replaced the two limits that were lost. That change is now refused until the site is back, unless it
  names all three.
- Making the record with each new fleet would let a read of the defaults stay at its site. It would not help a fleet that is upgraded,
  which needs the other path anyway. So with no class, that read asks the home, and a cut site shows the built-in values.
