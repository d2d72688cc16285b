# A floating address cannot leave a dead host

**Found by** a model, testing on real processes.

**How it shows.** A real host loses power. Moving, unbinding or deleting its guest's floating address gets 409, even after a fence. Fake hosts allow the move.

**Cause,** by reading. `require_enforcing_host` in `compute/servers/edits.py` is asked about the old port's host, and ignores a fence.

**Fix.** A host that is down and fenced blocks no change of ports, groups or floating addresses. When it boots, its guard has no routers, and no guest starts before the site's filters are in force.
A host that is only silent still gets 409, as it may go on answering for the address.

**Test.** `test_a_floating_address_can_leave_a_fenced_host` in `tests/networks/test_floating_on_real_hosts.py`.
