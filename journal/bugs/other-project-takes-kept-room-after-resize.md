# Another project takes a reserve's room after a resize

**Open.** No fix has been tried yet.

**Found by** a model, testing the core.

**How it shows.** A project resizes the server that fills its reserved place, and confirms. Another project's launch takes the freed room, and the project's own then gets 409.

**Cause,** from reading the code. A delete refills the reserve's places in its own transaction. A confirmation leaves that to `RoomKeeper`, which comes up to 5 s later.

**Test.** `test_the_room_that_a_resize_frees_returns_to_its_reserve` in `tests/compute/test_open_room.py` is expected to fail.
