# A reserve is refused the room that its servers already have

**Found by** a model, testing the core.

**How it shows.** A project runs two servers at a full site. A reserve with room for those two gets 409, though its count includes them.

**Cause in 0.7.0.** `RoomKeeper._read` in `compute/kept_room/keeper.py` arranges the places without the project's servers.

**Fix.** The check first looks through the site's servers, in turns. A `PUT` also got 409 when its flavors fitted only if packed: two of 7 cores and three of 5, on two hosts of 16.
If spreading leaves a place out, `kept_room/packing.py` now searches for a packing.

**Cost.** A `PUT` reads the site's servers. The search is bounded, as this is bin packing, so it can still miss a very tight fit. It found all of 200 random exact fits of ten places on four hosts.

**Test.** `test_a_full_site_reserves_the_room_of_servers_that_run` in `tests/compute/test_kept_room_counting.py`.
An exact fit of 20 places on seven hosts is expected to fail in `tests/compute/test_open_rare_cases.py`. Of 150 random exact fits of each size, the search missed none on up to six hosts, 3 on seven and 10 on nine.
