# A full site network cuts a guest off in silence

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** The site's network is full when a router's first guest lands on a host. The guest has no way out until an address is freed. The server and router are ACTIVE, and the doctor finds nothing.

**Cause,** by reading. `set_outlets` in `compute/filters/outlets.py` finds no free address after the launch, and tells nobody.

**Test.** `test_a_guest_gets_a_way_out_or_somebody_is_told` in `tests/networks/test_open_floating.py` is expected to fail.
