# A cut site refused its own servers' groups and networks

Found by models, testing stock clients and networks in a cut.

## What happened

Once a project had made any group or network, Ansible and `openstack server create` got 503 at a cut site where it had only plain servers.
A site that was cut during an edit refused every read of the project's networks, although it had a copy.

## Cause

Only a real host made a site copy the plan for a plain server, and every read needed the whole plan. A site hears of a version a round trip before
it gets that plan, and refused any older copy.

## Fix

A site keeps the plan of every project that has a server there. Without the region, a read uses the last copy and names the region. A site with no copy
still serves the untouched `default`, the shared groups and the fleet's own networks. A name that is tried as an id gets 404 with no read.

The script then still failed at its ninth cut, where a port got 503. That is when it has made as many ports as a first allowance holds, and a site got
more only on demand. Now one that has used three quarters of its allowance is granted more in advance.

## A failed try

At first such a site joined the project. But a deletion asks every joined site, and an existing test showed that a cut site then held up the
deletion of a group that it had never used. So the copy is only for reading.

## Cost

Each edit sends its changed pieces to every site that has a server of the project. Such a site, once cut, still cannot put a server into a
group unless it has joined, as the region may delete that group meanwhile.

## Tests

In `tests/networks/test_copies.py`, those whose names begin with `test_a_site_`.
