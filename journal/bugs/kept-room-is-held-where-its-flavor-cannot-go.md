# Room stays held on a host that its flavor can no longer use

**Open.** No fix has been tried yet.

**Found by** a model, testing hosts and placement.

**How it shows.** An admin steers a flavor to an aggregate after a reserve has kept room for it elsewhere. `is_held` stays true, and the project's launch gets 409 once the aggregate is full.

**Cause,** from reading the code. `RoomWanted` keeps the flavor as it was when the reserve was set, and hosts are chosen by those extra specs.

**Test.** `test_room_that_is_held_can_be_used_after_its_flavor_is_steered` in `tests/compute/test_open_room.py` is expected to fail.
