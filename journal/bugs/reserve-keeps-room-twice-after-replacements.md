# A reserve keeps its room twice after its servers are replaced

**Open.** No fix has been tried yet.

**Found by** a model, testing the core.

**How it shows.** A project with room for two runs four servers, and deletes the first two. Two empty places are kept beside the two that run, so other projects get 409 at a half-empty site.

**Cause,** from reading the code. `arranged` in `compute/kept_room/places.py` counts only the servers that were given a place.

**Test.** `test_servers_that_replace_others_count_towards_the_reserve` in `tests/compute/test_open_room.py` is expected to fail.
