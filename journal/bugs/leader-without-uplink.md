# A site whose leader alone lost the WAN never heard of revocations

Found by a model, testing the core on real processes.

**How it showed.** One node lost its way to the WAN and kept its LAN, and went on leading. A user who had been deleted 20 s
before deleted a server through a healthy node, and a first launch there got 503.

**Cause.** Only the leader follows the directory, over its own links, and it cannot tell its own loss from its site's cut.

**Fix.** A leader that hears no region for 2.5 s has a follower read for it. If that works for 4 s while it still reaches no
region itself, it hands over to that follower. It waits, as at the end of a cut a follower's links may come back first.

**Cost.** At a cut site the followers try the WAN too. Calls that need the leader's own links fail until the hand-over.

**Test.** `tests/directory/test_lost_uplink.py`.
