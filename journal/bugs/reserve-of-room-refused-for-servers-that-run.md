# A reserve is refused the room that its servers already have

**Open.** No fix has been tried yet.

**Found by** a model, testing the core.

**How it shows.** A project runs two servers at a full site. A reserve with room for those two gets 409, though its count includes them.

**Cause,** from reading the code. `RoomKeeper._read` in `compute/kept_room/keeper.py` arranges the places without the project's servers.

**Test.** `test_a_full_site_reserves_the_room_of_servers_that_run` in `tests/compute/test_open_room.py` is expected to fail.
