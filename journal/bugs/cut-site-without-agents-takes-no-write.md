# A cut site whose agents are all down takes no write

**Open,** as no fix is safe. The remedy is to start one agent.

**Found by** a model, testing the known limits.

**How it shows.** About 15 s after a cut site last hears from an agent, even a rename or a login there gets 503, "it may have been replaced". Reads go on.

**Cause,** from reading the code. `directory/acceptance.py` needs a recent word from a host or a region, as that is how a node [tells a cut from having been replaced](../design/accepted-sites.md).

**Two histories.** In the first, the site is cut and its agents stop. In the second, its nodes are parted from both the fleet and their hosts at that same moment. The operator takes them for lost,
restores the site on new machines, and the hosts join those. In both, the old nodes have the same disks and hear only each other. A write that they confirm is right in the first.
In the second it is lost for good, and may spend quota that the new site spends too. No wait helps, as either can last for any time.

The argument assumes that a site may be replaced without reaching its old nodes, which is what a lost or stolen site needs.

**Test.** `test_a_server_is_renamed_there` in `tests/directory/test_open_cut_without_agents.py` is expected to fail.
