# A repeated launch with `near` gets 409 while its server runs

**Open.** No fix has been tried yet.

**Found by** a model, testing the core.

**How it shows.** A keyed launch takes the last room within its bound. Its repeat through another site gets 409, and not the first answer.

**Cause,** from reading the code. `_launch_keyed` in `compute/launching/siting.py` refuses after an empty search, before it has asked the region for the key's claim.

**Test.** `test_a_launch_that_took_the_last_room_nearby_is_repeated_through_another_site` in `tests/compute/test_open_launches.py` is expected to fail.
