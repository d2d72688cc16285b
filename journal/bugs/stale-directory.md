# A node trusted its copy of the directory however stale it was

Found by two models, one testing the core and one the listings, on real processes.

**How it showed.** After a restart, a pause, an empty, old or full disk, or the loss of its site's majority, a node let a
deleted admin list every user, took an old password, launched a deleted flavor, and listed no key pairs with 200.

**Cause.** Tokens and look-ups read the replica's applied state, and nothing asked how old that was.

**Fix.** `directory/standing.py` holds one rule. The copy is level if a quorum confirmed the replica within a second, and
the node has compared it with a region since its group last began to work after a break. The gateway waits for that. The
routes that must work without it have a level node of the site or of a region check the token and look up each record. A
worker is left a request only while its node is level.

**What would not do.**

- Counting a heartbeat as proof. A woken process finds old ones in its sockets.
- A confirmed read alone. A whole site that restarts confirms its own stale copy, and one whose disks are all full
  confirms reads for ever while it stores nothing. So a break is also a time in which nothing commits.

**Cost.** A quiet node's request first waits for one round trip inside the site. Logins and lists from the copy now wait
out an election, as other reads do. A cut site's node holds requests for up to 2 s after it starts. A site that is both
cut and without a majority answers only `/healthz`, and a node that is not level refuses lists from the directory. Beside
0.5.0, only upgraded nodes can be witnesses.

**Test.** `tests/directory/test_stale_nodes.py`, and `tests/operations/test_dismissed_nodes.py` for a node that was removed or
revoked and keeps running.
