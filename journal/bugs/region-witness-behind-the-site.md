# A region that had missed a revocation spoke for a site that had stored it

**Found by** the simulator, in the fleet scenario's seed 456.

**How it showed.** A node with an emptied disk answered 200 to a token that its site had refused for seconds.

**Cause.** It asked a region to [witness](stale-directory.md). That region had been down during the revocation, and the token's
home had gone down since. A copy that finds itself cut off counts as level, which is right for its own clients, but not for those of
a site that may know more.

**Fix.** Before a region's node answers for another group, it catches up with the home of each record concerned, or refuses.

**Cost.** Such an answer takes a round trip between regions longer for each other home. While that home is down, a node with no level
member in its own site answers 503.

**Test.** The last in `tests/directory/test_stale_nodes.py`.
