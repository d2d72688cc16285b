# Nova's proxy refuses a rule for an IPv6 network

**Open.** A model found it with OpenTofu on real processes. Its test in `tests/api/test_open_client_faults.py` is expected to fail.

An `openstack_compute_secgroup_v2` with a rule for `::/0` got 400, "Conflicting value ethertype IPv4". That API has no such field, and the network API stores IPv6 rules.

**Cause.** `create_rule` in `api/compute/security_groups.py` leaves the ethertype at its default.

**What could mend it.** Nothing was tried. Take the ethertype from `cidr`.
