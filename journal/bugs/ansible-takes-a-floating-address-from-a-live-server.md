# Ansible takes a floating address from a running server

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** The module should refuse an address that another server has. It succeeds, and that server loses the address.

**Cause,** by reading. The module's guard reads `port_details`, which `api/network/floating.py` does not show.

**Test.** `test_a_floating_address_shows_the_server_that_has_it` in `tests/networks/test_open_floating.py` is expected to fail. It checks that field, and does not run Ansible.
