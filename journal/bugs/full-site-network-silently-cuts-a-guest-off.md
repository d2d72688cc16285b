# A full site network cuts a guest off in silence

**Found by** a model, testing on real processes.

**How it shows.** The site's network is full when a router's first guest lands on a host. The guest has no way out until an address is freed. The server and router are ACTIVE, and the doctor finds nothing.

**Cause,** by reading. `set_outlets` in `compute/filters/outlets.py` finds no free address after the launch, and tells nobody.

**Fix.** Only the silence is mended: the doctor names each such server as `no_way_out`. The launch is still accepted, and the tenant is not told.
To refuse it, each launch, move, attachment and new gateway would have to claim the outlet. That has not been tried.

**Test.** `test_a_guest_gets_a_way_out_or_somebody_is_told` in `tests/networks/test_floating_on_real_hosts.py`.
`test_a_launch_on_a_full_network_is_refused_or_has_a_way_out`, in `tests/networks/test_open_outlets.py`, is expected to fail.
