# A refused first port leaves its site joined to the project

This is partly open.

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it shows.** A project's first port at a site gets 400, and the region still has the site's `Join` 30 s later. While that site is silent, none of the project's security groups can then be deleted. This is the rest of [an earlier bug](refused-port-left-a-note.md).

**Cause.** The site joins before it checks the request.

**Fix.** A site that joined for that port alone leaves again at the request's deadline, 8 s later, unless something there uses the plan. It keeps the plan for its plain servers. It cannot check first, as the plan comes with the join, and a refusal for quota or addresses needs the region's answer.

That wait was lost with its leader. So a new leader begins it again for each project that has joined for ports and never had one there, which its share says. We first went by its lack of a block of MAC addresses, but a real guest takes one too.

The undoing also ran only once, so a refusal of its write or a bug left the site joined. It is now tried every 8 s while that node leads.

**Cost.** A corrected request that comes later than that joins again.

**Still open.** After a refused launch that joined only for a security group, the join lasts until a sweep finds no server of the project there.

**Test.** `tests/networks/test_refused_first_port.py`. An earlier test asked that the region have no `Join` row. But a site that leaves always keeps one, whose `turn` stops a late message from joining it again. So the test asks that the row joins nothing, and deletes a group while the site is cut. The change of leader is in `tests/networks/test_first_ports_in_elections.py`. Two tries with a launch that got 409 left no join.
