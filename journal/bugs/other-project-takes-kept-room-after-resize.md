# Another project takes a reserve's room after a resize

**Found by** a model, testing the core.

**How it shows.** A project resizes the server that fills its reserved place, and confirms. Another project's launch takes the freed room, and the project's own then gets 409.

**Cause in 0.7.0.** A delete refills the reserve's places in its own transaction. A confirmation leaves that to `RoomKeeper`, which comes up to 5 s later.

**Fix.** `engine.save` calls `places.follow` for every change of a server, so a confirmation, a revert and a failed boot refill the reserve as a delete did.
A resize in place had the same fault for good, as it never frees a whole place. Such a server now stops counting when its resize begins, and its place is kept on another host.
If none has room, the resize needs its new size beside its old one.

**Cost.** At a full site, even a shrink of a server that fills a place gets 409. Every save of a server makes one more look-up.

**Test.** `test_the_room_that_a_resize_frees_returns_to_its_reserve` in `tests/compute/test_kept_room_counting.py`.
