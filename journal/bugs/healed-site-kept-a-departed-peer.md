# A healed site kept a peer that had left

**Decision.** When a far site answers but leaves out a project of which this site holds its ports, this site reads the project's map of blocks at once (`compute/far_ports/follower.py`).

**The bug.** A site that has left a project's networks no longer knows its former peers, and tells them nothing. A peer that was cut meanwhile kept the deleted ports until its map was next due, up to 35 s after the last reading.
`test_peers_drop_a_site_that_has_left_the_network` allows 10 s after the heal, and failed.

**A wrong guess** was that the time went to a retry and a whole reading, and the test was given 14 s. A trace showed answers without the project 0.5, 4 and 7.75 s after the heal. The drop came with the map, after 10 s.

**The cost.** A far site that keeps leaving a project out causes a reading of the map with each retry, every 2 to 4 s once the retries have slowed. A first use causes none, as no ports are held yet.
