# An inventory hid a step that was still under way

**Found by** a model, killing libvirtd under real guests. It came with the fix of
[the lost connection](bug-lost-daemon-failed-a-step.md), which made a step wait for its daemon.

**How it showed.** libvirtd died during a boot or a resize, and the host was fenced while its agent still ran. When the
daemon came back, the step ended. A deleted server's guest then ran for good, or 7 cores ran under a limit of 4.

**Cause.** An inventory had only the guests as last recorded. So the site took the step for one that would never happen,
and cleared its tombstone or freed its quota. A real host's job is never cancelled.

**Fix.** An inventory also names the servers with a step under way. The site keeps their tombstones and charges, and sends
any removal, which follows the step. If no report will tell how the step ended, the agent lists its guests again then.
A restored site counts the host as heard only then, as a step that it has forgotten may take an address.
Holding the inventory back until every job had ended was not tried: one frozen guest would silence its host.
A first version also named removals and stops of superseded copies. Each comparison orders such a stop anew, so a slow one
was called off for ever.

**What remains.** The written-off guest may run for a moment before it is removed, as on any host that was fenced while
running. The last test of `tests/agent/test_interrupted_steps.py` shows that, and is expected to fail. A node of 0.5.0 ignores the new field.

**Cost.** One optional field in the inventory, and one more session after such a step. A restored site waits for
that session, or for a fence.

**Tests.** `tests/compute/test_unfinished_steps.py`, and `test_a_step_goes_on_when_its_daemon_is_back` for the driver.
