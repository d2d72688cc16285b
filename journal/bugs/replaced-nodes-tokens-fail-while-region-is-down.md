# A node that is replaced while its region is down gives out tokens that its site refuses

**Open.** Found by a model, testing the operator's tools.

With the region down, a site's dead node was replaced, enrolled and started, and `group status` showed all three as `ok`. A login at the new node got 201.
That token then got 503 at the other two nodes, and for a change through the new node itself. A cut site should do the same, though the lab's relays cannot cut a node that was enrolled by hand.

**Cause.** `group replace` briefs the site before the new machine has keys. After the enrolment, `_serve` in `cli/fleet.py` only publishes through the region, so the other nodes lack the new token key until that returns.

**What could mend it.** Have `fleet serve` brief a group after each enrolment of one of its nodes. Meanwhile `skerry group refresh` mends it, but no page says so.

**Test.** `test_a_node_that_is_replaced_while_its_region_is_down_signs_good_tokens`, in `tests/operations/test_gaps_in_repairs.py`, is expected to fail.
