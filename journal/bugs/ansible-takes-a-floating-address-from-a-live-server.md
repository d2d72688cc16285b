# Ansible takes a floating address from a running server

**Found by** a model, testing on real processes.

**How it shows.** The module should refuse an address that another server has. It succeeds, and that server loses the address.

**Cause,** by reading. The module's guard reads `port_details`, which `api/network/floating.py` does not show.

**Fix.** A floating address shows `port_details`. A first try showed only `device_id`, but the module reads `status`. It costs one more local read for each bound address in a list. A site of 0.7.0 gives none.

**Test.** `test_a_floating_address_shows_the_server_that_has_it` in `tests/networks/test_floating_on_real_hosts.py`.
