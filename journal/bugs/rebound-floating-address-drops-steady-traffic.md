# A floating address that moves within a host drops steady traffic

**Found by** a model, testing on real processes.

**How it shows.** After the address moves to another guest of the same host, a new sender reaches it. One that keeps sending got nothing for all of 45 s.

**Cause,** by reading. `agent/guard/routers.py` drops packets of the old connection's entry, and never deletes that entry. Each dropped packet renews it.

**Fix.** A router marks each connection with the outside addresses that translate it. When an address changes its port or goes, the guard has the kernel forget those connections, outward ones too.
A connection's first packet now passes one rule for each of the router's floating addresses on that host.

**Test.** `test_a_steady_sender_follows_a_floating_address_to_another_guest_of_its_host` in `tests/agent/guard/test_moving_addresses.py`.

**A regression,** found by a model reading the fix. If the kernel refused to forget, as one without `nf_conntrack_netlink` would, the guard failed at every order from then on, so the host booted no guest. It now logs that and goes on. `tests/agent/guard/test_old_kernels.py` imitates the refusal.
