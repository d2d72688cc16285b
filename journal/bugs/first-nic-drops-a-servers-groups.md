# A server's first NIC drops its security groups

**Found by** a model, reading the code of ports, and shown in the simulator.

**How it showed.** A server launched with `networks: none` and the group `web` showed that group. After a `POST` to its `os-interface` it was in `default` alone.

**Cause.** `_attach` in `compute/attachments/ports/changes.py` put every new port in `default`, and emptied the server's own list.

**Fix.** The first port that an attachment makes takes the server's groups, as one that the launch made would have. A port that the tenant made keeps its own, as at a launch.

**Cost.** As at a launch, a network with no port security gets 400 while the server has other groups than `default`.

**Test.** `test_a_server_with_no_nic_keeps_its_groups_for_its_first` and the next in `tests/api/network/test_interfaces.py`.
