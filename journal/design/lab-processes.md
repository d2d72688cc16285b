# A lab's processes are forked from one parent

**Decision.** A supervisor imports everything once and forks each node and agent. It holds its addresses and ports as
abstract Unix sockets.

**Result.** 300 sites served after 76 and 86 s on 10 cores, with a PSS of 17 MB a node.

## The problem

Three hundred sites are 1,275 nodes and agents, and have to start in two minutes. Each must still be a
process of its own, which can be killed, paused and started alone.

## Options

A fresh interpreter took 0.73 CPU-seconds to import a node, and held 26 MB of its own before it did
anything. For 1,275 that is 930 CPU-seconds and 33 GB: extrapolated, not run. Several nodes in one process
would be cheaper still, but then a kill is not a kill.

So a supervisor imports everything, calls `gc.freeze()` and forks. The child runs the same function as
`skerry node run`. On 10 shared cores, 300 sites served after 76 s and 86 s in two runs. A site's node
had a PSS of 17 MB, and an agent 10 MB. In the first run, 17 s went on enrolment, 34 s on starting
processes, 4 s on elections and 21 s on seeding and waiting for every copy of the directory.

The price is that `lab start` runs the code as it was at `lab up`, so the lab cannot mix versions.

## What "up" means

Answering on the port is too early: a script's next line may cut a site, which then needs its own copy of
the accounts. So `up` asks every node for the catalog and a complete listing. The first version waited a
flat 300 s, and spent all of it on a three-site lab whose agents had hit a bug. The wait now grows with
the fleet, and a dead process ends it at once with its log.

## Keeping labs apart

Finding a free port and binding it later is a race, and the port of a killed node looks free. The
supervisor holds abstract Unix sockets named for its addresses and ports. That is atomic, works between
users, and ends with the holder, so there is nothing stale to clean up.

Node addresses are in the fleet's directory and cannot move. They are drawn at random from about 350,000
blocks, and a stopped lab whose block has been taken refuses to start. API ports are on 127.0.0.1, where
there are few, so they move instead.

Children get SIGKILL from the kernel when the supervisor dies. Pid files were the alternative, and can
name a stranger's process after a crash.
