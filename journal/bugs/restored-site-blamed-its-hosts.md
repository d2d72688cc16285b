# A restored site blamed a host that had not had time to reconnect

**Fix.** For the first 5 s after a site comes back, a change that needs a host's word waits for it. That was already so after a power cut, and
one function now does it for a restore too (`_unless_soon` in `compute/site/settings.py`).

**How it showed.** Once, on real processes, a rename just after `skerry group vouch` got 503, with advice to start a running agent or fence its host.

**Cause.** The command returns as soon as the site has a leader, and an agent tries again only once a second. An edit must wait for the server's host,
which may keep later labels. In between, the site refused at once. An agent that starts 1 s late gives the same refusal in the simulator every time,
for an edit, a step, a delete and a launch.

To make the command wait for the hosts would have mended only the operator's own next call.

**Cost.** In those 5 s, a change for a host that really is dead is refused late. Reads do not wait.

**Test.** `test_a_change_waits_for_an_agent_that_has_yet_to_find_the_restored_site` in `tests/compute/test_adoption.py`.
