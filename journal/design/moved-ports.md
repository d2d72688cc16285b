# A launch pulls its port, and moved ports are rows at the region

**Decision.** A far port is only promised to a launch. The site that accepts the launch then fetches the port, as it would [a late address](late-addresses.md).
The region notes each move in a table, with one row for each site that has had the port. No move changes the plan or the directory.

**Result.** In a simulated fleet of 16 sites, a launch that moves its port is accepted in 104 ms at the median, where it took 1,154. It is ACTIVE after 621 ms, where it took 1,164.
A refused launch moves nothing, and a project may have any number of moved ports.
