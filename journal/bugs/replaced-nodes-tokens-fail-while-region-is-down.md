# A node that is replaced while its region is down gives out tokens that its site refuses

**Found by** a model, testing the operator's tools.

With the region down, a site's dead node was replaced, enrolled and started, and `group status` showed all three as `ok`. A login at the new node got 201.
That token then got 503 at the other two nodes, and for a change through the new node itself. A cut site should do the same, though the lab's relays cannot cut a node that was enrolled by hand.

**Cause.** `group replace` briefs the site before the new machine has keys. After the enrolment, `_serve` in `cli/fleet.py` only published through the region, so the other nodes lacked the new token key until that returned.

**Fix.** After a node of a running group enrols, `fleet serve` gives its keys to the other nodes directly, and tries each again until it has answered. If it is stopped before then, `skerry group refresh` does the same.

**Cost.** None.

**Test.** `test_a_node_that_is_replaced_while_its_region_is_down_signs_good_tokens`, in `tests/operations/test_repairs_without_a_region.py`.
