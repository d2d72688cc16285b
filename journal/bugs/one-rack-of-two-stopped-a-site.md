# Losing one rack of two stopped a site

**Found by** a model, on real processes. Fleet seed 501294 had shown it before, and had been excused.

**How it showed.** A rack with one node and four of eight hosts lost power. Every write then got 504, or 503 if that node had led, until an operator vouched.

**Cause.** Going on without a replica needed a majority of the witnesses, and one rack of two always has half.

**Fix.** [Any two witnesses store a note, and a recovery hears them all](../design/two-witnesses-store.md). A leader that is held up all the same refuses with 503 before it proposes.
The simulator's excuse is gone.

**Cost.** A power cut that kills a witness as well as a node now needs a vouch.

**Tests.** `test_writes_go_on_within_a_second_of_losing_one_rack_of_two` in `tests/store/test_witness_choice.py`, and `test_a_leader_that_is_held_up_refuses_writes_before_it_proposes_them`.
The `resumption` scenario ends with such a rack, unless its storm needed a vouch.
