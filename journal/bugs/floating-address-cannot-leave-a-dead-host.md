# A floating address cannot leave a dead host

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** A real host loses power. Moving, unbinding or deleting its guest's floating address gets 409, even after a fence. Fake hosts allow the move.

**Cause,** by reading. `require_enforcing_host` in `compute/servers/edits.py` is asked about the old port's host, and ignores a fence.

**Test.** `test_a_floating_address_can_leave_a_fenced_host` in `tests/networks/test_open_floating.py` is expected to fail.
