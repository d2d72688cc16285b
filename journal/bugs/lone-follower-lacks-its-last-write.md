# A follower that is left alone lacks its own last write

**Open.**

**Found by** a model, in a recorded run of `--profile index` (seed 77103, three sites).

**How it shows.** A follower answered an edit with 200, and the site's two other nodes were killed 14 ms later. For the next seconds, that node's polls and lists had the server's former text.
Their ages were true, and the list named the site and showed the server as `UNKNOWN`. But a node promises to list its own changes at once. A launch is missing in the same way.

**Cause.** A node remembers what it forwards to other sites, and relies on its replica for its own. A follower learns of a commit with the leader's next message, and a lazy one gets the entry itself only then.
With no majority, the replica never catches up, and the index had not been told either.

**Options.** None was built.

| Option | Cost |
|---|---|
| Remember a site's own writes too | Each write at a follower would decode its rows, and tell the node's workers. |
| Answer only once the replica has applied the write | Up to a heartbeat more for each write at a follower |
| Refuse lists while the replica lacks a write that its node answered | A busy site that loses its majority would nearly always refuse. |

**Test.** `test_a_follower_lists_its_last_launch_though_its_site_then_lost_quorum` is expected to fail. `verification/record` still reports the case.
