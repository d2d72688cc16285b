# Room stays held on a host that its flavor can no longer use

**Found by** a model, testing hosts and placement.

**How it shows.** An admin steers a flavor to an aggregate after a reserve has kept room for it elsewhere. `is_held` stays true, and the project's launch gets 409 once the aggregate is full.

**Cause in 0.7.0.** `RoomWanted` keeps the flavor as it was when the reserve was set, and hosts are chosen by those extra specs.

**Fix.** Places are judged by the flavor as a launch would get it now, and a change of a flavor or an aggregate wakes the keeper. A read of the reserve judges them too.
No room is kept for a flavor that has been deleted, taken from the project or given pins, and `is_held` is then false.

**Test.** `test_room_that_is_held_can_be_used_after_its_flavor_is_steered` in `tests/compute/test_kept_room_counting.py`.
