# Nova's proxy refuses a rule for an IPv6 network

A model found it with OpenTofu on real processes.

An `openstack_compute_secgroup_v2` with a rule for `::/0` got 400, "Conflicting value ethertype IPv4". That API has no such field, and the network API stores IPv6 rules.

**Cause.** `create_rule` in `api/compute/security_groups.py` left the ethertype at its default.

**Fix.** It takes the ethertype from `cidr`, at no cost.

**Test.** `tests/api/compute/test_ipv6_rules.py`.
