# A reserve keeps its room twice after its servers are replaced

**Found by** a model, testing the core.

**How it shows.** A project with room for two runs four servers, and deletes the first two. Two empty places are kept beside the two that run, so other projects get 409 at a half-empty site.

**Cause in 0.7.0.** `arranged` in `compute/kept_room/places.py` counts only the servers that were given a place.

**Fix.** `CountedServer` indexes every server of a reserved flavor, so one beyond the count takes a place that is given up. A counter would be smaller, but a leader of 0.7.0 or a restore
would leave it wrong, whereas a row can be checked against its server. A leader's search can miss a launch that comes during it, so it searches again once the reserve is in force.

**Cost.** One small row for each such server.

**Test.** `test_servers_that_replace_others_count_towards_the_reserve` in `tests/compute/test_kept_room_counting.py`.
