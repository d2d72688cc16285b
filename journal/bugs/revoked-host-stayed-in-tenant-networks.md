# A revoked host stayed in tenants' networks

Found by a model, reading the fix for [revoked sites](retired-site-stayed-in-tenant-networks.md), and shown with real guests. Half a minute after
`skerry revoke` of a host, its guest still exchanged pings with another host's over their private network.

**Cause.** Every host with a server on a network was an end of its tunnels.

**Fix.** The command lists the host in its site's entry of the fleet map, and its next enrolment takes it off. Meanwhile it has no tunnel end, so
its site neither gives it to other hosts as a peer nor publishes its ports.

The map's revoked certificates could not serve. A rotation lists healthy hosts there too, and later folds all names into one floor.

**Cost.** A revoked host's guests reach no private address on another host until their site hears that it has rejoined. A discarded host's name stays in the map.
A node of 0.7.0 ignores the list, so revoke a host again if that was done before the upgrade had ended.

**Test.** `test_a_host_counts_as_revoked_until_it_has_rejoined` in `tests/operations/test_revocation.py`, and `test_a_revoked_host_is_out_of_every_network_until_it_rejoins` in `tests/networks/test_far_ports.py`.
