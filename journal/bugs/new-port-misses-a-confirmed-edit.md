# A new port got its network's settings from before a confirmed edit

Found by a model, testing the clients. An endpoint confirmed `port_security_enabled=true`, and its next launch or attachment at
another site made a port with no port security and no group, for good (2 of 6 ports in one run). After a pool had moved, a launch
got an address outside it.

**Cause.** A site copies a plan a moment after it changes. Only `POST /ports` compared that copy with the endpoint's version.

**Fix.** `making.plan_for` is the one way to a plan for a new port, and now takes the endpoint's version. A site that is behind
fetches the plan first.

Waiting for every version, as `POST /ports` did, would have stopped all launches on private networks at a site that was cut between
the directory's news of any edit and the plan itself. So the directory has one more mark for each network, over its port security and its
subnets' gateways, pools, name servers and routes. If the site's directory is recent enough and those marks match, its copy will do.

A floating address needs no such check. A gateway or an interface goes only once each site has seen that it is closing.

**Cost.** A launch just after an edit may wait for one exchange with the region, and gets 503 if the site cannot have that. This is so if
the edit was of that network, or if the site's directory has yet to hear of it. The directory holds 8 more bytes a network.

**Test.** `tests/networks/test_outdated_plans.py`.
