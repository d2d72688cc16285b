# A leader that alone lost one group stalled quota with it

**Found by** a model, reading the code. It showed in the simulator.

**How it showed.** A region's leader lost its links to one site, or a site's leader to one far region. Launches there that needed
that ledger got 503, also 30 s later, though every other node had its links.

**Cause.** Quota messages leave only from a leader. One [hands over](leader-without-uplink.md) only if it reaches no region at all.

**Fix.** A node gives a post that it could not deliver to the other nodes of its group. The target is out of reach only if they fail too,
or have not succeeded by the time that the post had anyway.

**Tried first.** Followers sent a copy of each post to a group that the leader had found out of reach. That mended the region's case, but a
site's leader still refused its launches, as it went on counting the ledger out of reach. Handing over was not tried: each node may have lost a
different site among 300.

**Cost.** A post to a cut group is tried by each node of the sender's group, unless the leader is short of CPU. Followers of 0.5.0 do not help.

**Test.** `tests/quota/test_partial_cuts.py`.
