# An incomplete body removed a gateway, or opened every port

Found by a model, testing the clients. `{"external_gateway_info": {"enable_snat": false}}` got 200 and removed the router's gateway.
A rule with only its `parent_group_id`, sent to Nova's proxy, opened every protocol to everybody. So did TCP with the ports -1, for TCP.

**Cause.** A missing field had a default, and that was the widest or the destructive meaning.

**Fix.** Only an empty `external_gateway_info` removes a gateway, and any other needs its `network_id`. A rule of Nova's needs its
protocol and both ports unless it admits a group, as in Nova's `_new_ingress_rule`. A missing `cidr` still means everywhere, as it does there.

**Cost.** Such bodies get 400.

**Test.** `tests/api/network/test_spellings.py`. The sample rule in `tests/api/route_table.py` lacked its `to_port`, and has one now.
