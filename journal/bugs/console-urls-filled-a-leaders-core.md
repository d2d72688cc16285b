# One project's requests for console URLs filled a leader's core

**Found by** a model, when an unrelated change moved one case of `tests/api/test_floods.py` past its limit.

**How it showed.** A flood of `os-getSerialConsole` took all of the leader's core on 3 of 10 seeds of 0.7.0, beside another project.

**Cause.** A follower passes such a request on to its leader. A call from a node's own group waits for its project's turn only if its method is marked as made for a client, and this one was not.

**Fix.** It is marked. The flood now gets 65 to 72% of the core on those seeds.

**Cost.** A node that is short of CPU may refuse these requests, as it does others.

**Test.** `test_a_leader_paces_a_flood_of_console_urls_that_its_follower_passes_on`.
