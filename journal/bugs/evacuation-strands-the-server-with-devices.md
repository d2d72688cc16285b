# An evacuation strands the server that needs a device

**Open.** No fix has been tried yet.

**Found by** a model, testing hosts and placement.

**How it shows.** A dead host's two servers both fit elsewhere. The larger, ordinary one takes the only host with a free device, and the one that needs it stays behind.

**Cause,** from reading the code. `compute/site/emptying.py` moves the largest server first, and placement does not spare hosts with scarce devices.

**Test.** `test_an_evacuation_leaves_the_last_devices_to_the_server_that_needs_one` in `tests/compute/test_open_room.py` is expected to fail.
