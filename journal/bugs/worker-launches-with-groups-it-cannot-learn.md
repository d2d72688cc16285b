# At a cut site, a worker accepts a launch that its node refuses

Found by a model, testing the clients.

## What happened

A client should not be able to tell a worker from its node, and a request that cannot be decided should be refused.

A cut site lacked the rules of a tenant's group. Its node answered a launch in that group with 503, "lacks those
security groups". After a burst of reads had started a worker, the same launch got 202, and the server was ACTIVE in
that group on a fake host. Real hosts were not tried.

## Cause

`Networks.require_can_learn` asked `rpc.is_down` and `rpc.is_out_of_reach`. In `src/skerry/node/workers/relay.py` both
always said no.

## Fix

A worker asks its node. That costs one local call, and only for a launch in a group that the site has yet to copy.

## Test

`test_a_cut_sites_worker_refuses_a_group_whose_rules_it_lacks` in `tests/api/test_client_gaps.py`.
