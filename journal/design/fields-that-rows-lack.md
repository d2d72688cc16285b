# Nova's fields that a server's row lacks

*For a list that spans sites, the second option below was later built, so `host_status` comes from the index and costs no wait.*

**Decision.** `host_status` is asked of the server's site when an admin reads it. The default security group and the
hostname are stored only as exceptions. A tenant's launch or page waits for nothing more, and a stored row grows by two
bytes. An admin's detailed list from 2.16 pays one more round trip, to its furthest site.

## The problem

Replies lacked `host_status`, showed a server that named no security group in none, and let `hostname` follow a rename.
An Ansible task that named `default` for such a server got 501.

## `host_status`

| option | cost |
|---|---|
| Store it in each row | A host that goes down rewrites all its servers, in batches, and floods the listing stream. Rows of earlier releases would lack it. |
| Send the hosts that are not up with each site's watermark | No wait, but a second kind of state in the stream, the index and its archive, for one admin field. |
| **Ask the sites on the page** | One call to each, with a procedure that earlier releases already serve. |

Only the last was built. In the simulator, with 12 sites in 3 regions and a server at each, an admin's page took a median
of 33 ms at 2.15 and 202 ms at 2.79, over 21 reads. The wait is at most 1 s, is added to the page's age, and is cut short
to keep that within the bound. A site that has not answered by then gives `UNKNOWN`. If admins come to page through large
fleets often, the second option is the one to build.

## The default security group

My first plan was to show every server in `default`, and store nothing. That would have broken playbooks that worked:
Ansible reads an omitted `security_groups` as an empty list, and on its second run takes the server out of every group. So
leaving and joining work, as a label.

Letting an admin find a tenant's group had a like effect. Tempest deletes that group as it removes a project, and the
teardown of 77 test classes failed on the 501. An admin's delete is now accepted, as Neutron too makes the group again.

## Finding the other differences

`tests/api/lists.py` judges a list only by what its rows show: each row is a marker for those after it, each key sorts by
its field, and each filter keeps exactly the matching rows. A test fails if a list of servers, flavors, projects or users
gains a key or filter with no such check. Run against 0.4.0, these tests showed `vm_state` sorting by status, deleted rows
refused as markers, and Keystone's whole lists in another order than their markers.
