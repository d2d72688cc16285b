# A repeated launch with `near` gets 409 while its server runs

**Found by** a model, testing the core.

**How it shows.** A keyed launch takes the last room within its bound. Its repeat through another site gets 409, and not the first answer.

**Cause,** from reading the code. `_launch_keyed` in `compute/launching/siting.py` refuses after an empty search, before it has asked the region for the key's claim.

**Fix.** When no site is left, `Attempts.close` reads the region's claim and asks its site for the first answer. A repeat whose flavor is gone no longer gets 400 while that claim cannot be read, and a restored region does not deny a claim before it has taken its claims back.

**Cost.** A keyed launch that finds no room takes one more round trip. An invalid keyed launch with no zone gets 503 while its region is out of reach.

**Test.** `test_a_launch_that_took_the_last_room_nearby_is_repeated_through_another_site` in `tests/compute/test_ways_of_launching.py`.
