# A floating address that moves within a host drops steady traffic

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** After the address moves to another guest of the same host, a new sender reaches it. One that keeps sending got nothing for all of 45 s.

**Cause,** by reading. `agent/guard/routers.py` drops packets of the old connection's entry, and never deletes that entry. Each dropped packet renews it.

**Test.** `test_a_steady_sender_follows_a_floating_address_to_another_guest_of_its_host` in `tests/agent/guard/test_open_routes.py` is expected to fail.
