# A failed boot does not try the hosts that keep room for it

**Open.** No fix has been tried yet.

**Found by** a model, testing the core.

**How it shows.** A reserve keeps all of a site's room, and one host fails a boot. The server ends in ERROR beside sound, empty hosts.

**Cause,** from reading the code. `next_host` in `compute/steps/books.py` chooses a host without opening the project's kept room.

**Test.** `test_a_failed_boot_goes_on_to_a_host_that_keeps_room_for_it` in `tests/compute/test_open_room.py` is expected to fail.
