# An inventory hid a step that was still under way

**Found by** a model, killing libvirtd under real guests. It came with the fix of
[the lost connection](lost-daemon-failed-a-step.md), which made a step wait for its daemon.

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

The written-off guest still ran for a moment before it was removed, and a leader of 0.5.0, which ignores the new field, had freed a resize's
quota by then. So the job now fails instead. libvirt makes each guest paused, and the driver asks just before it lets it run whether the
step has been called off. A resize then returns to its old size. A guest that is to be removed or set aside is not started again at all.

**What remains.** An agent that cannot reach its site does not hear of the fence, and carries on. Only a host that is off should be fenced.

**Cost.** One optional field in the inventory, and one more session after such a step. A restored site waits for
that session, or for a fence.

**Tests.** `tests/compute/test_unfinished_steps.py`, and for the driver `test_a_step_goes_on_when_its_daemon_is_back` and
`test_a_boot_that_was_written_off_while_it_waited_for_its_daemon_never_runs`.
