"""A deterministic world of processes, links and disks that knows nothing of what they run.

with World(seed=1) as world:
    node = world.add(Identity("site", "site-001", "site-001/node-1"), main).start()
    node.run(some_coroutine())
    node.power_off()
    world.run_until(lambda: ...)
"""

from simulation.world.network import Weather
from simulation.world.process import Pending, Process, ProcessDied
from simulation.world.world import TimedOut, World

__all__ = ["Pending", "Process", "ProcessDied", "TimedOut", "Weather", "World"]
