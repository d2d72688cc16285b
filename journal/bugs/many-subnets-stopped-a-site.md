# A network with many subnets stopped a site

**Fixed.** A subnet is found by its id, and its blocks by bisection.

A model, testing networks with a lifted quota, made 1,500 subnets and then one port a second. The site held 11 elections, and 66 of a neighbour's 120 calls failed.

**Cause.** For each subnet, `running_low` read the whole plan and all of the network's blocks, in one step after each change. The region's grants did the same.

**Cost.** None. The look is still one step, which now grows only in proportion to the plan, and a plan's size is bounded.

**Tests.** `tests/networks/test_many_subnets.py`.
