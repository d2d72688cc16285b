# A cut site whose agents are all down takes no write

**Open.** No fix has been tried yet.

**Found by** a model, testing the known limits.

**How it shows.** About 15 s after a cut site last hears from an agent, even a rename or a login there gets 503, "it may have been replaced". Reads go on.

**Cause,** from reading the code. `directory/acceptance.py` needs a recent word from a host or a region, as that is how a node [tells a cut from having been replaced](../design/accepted-sites.md). There may be no fix that keeps replaced nodes from taking writes.

**Test.** `test_a_server_is_renamed_there` in `tests/directory/test_open_cut_without_agents.py` is expected to fail.
