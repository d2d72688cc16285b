# The peak on 2,000 sites

## Questions for many machines

The index has a native table, and [a project costs a region half as much](cheaper-projects.md). Both are measured only on one machine or in the simulator.

1. Does a fleet of thousands of real sites now carry the peak with every answer checked, and what is its next bottleneck?
2. Does it take 100 projects a second, and at what cost?
3. What do a cut of a tenth of its sites, a lost region and a dead index node cost the others?

5,000 sites need 130 machines for 25 minutes, and the budget that is left is a third of that. It holds 2,000 sites on 68 machines of 8 cores, with ten for the load.
