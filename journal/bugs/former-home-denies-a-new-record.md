# A re-homed region that still runs denies what its heir has made

This is open.

**Found by** a model, comparing the manual's pages with each other.

**How it shows.** A region is cut off with one of its sites, and the operator re-homes it. A key pair that is then made at the new home gets 404 at that site, where 503 is right.

**Cause.** The fence stops the old home's writes, as they need its keepers. Its reads need only its own replicas, so it still says where its log ends, and the site takes that for the whole truth.

**Options,** none tried. The home could say where its log ends only while half of its keepers or another region have lately said that it is not fenced. A region that is cut with only its own sites would then date no copy, and refuse every read of a record that does not exist. `rehome` would have to wait out that lease.

**Test.** An expected failure in `tests/directory/test_moves.py`.
