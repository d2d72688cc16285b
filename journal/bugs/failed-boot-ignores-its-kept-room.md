# A failed boot does not try the hosts that keep room for it

**Found by** a model, testing the core.

**How it shows.** A reserve keeps all of a site's room, and one host fails a boot. The server ends in ERROR beside sound, empty hosts.

**Cause in 0.7.0.** `next_host` in `compute/steps/books.py` chooses a host without opening the project's kept room.

**Fix.** The scheduler itself sees the room that is kept for `Need.kept_for`, and `hold_for` gives the place up as it is claimed. So a launch, a failed boot and a boot on a silent host all go one way.
The launch no longer opens and refills its places.

**Cost.** A launch looks for its project's reserve once more for each server.

**Test.** `test_a_failed_boot_goes_on_to_a_host_that_keeps_room_for_it` in `tests/compute/test_kept_room_counting.py`.
