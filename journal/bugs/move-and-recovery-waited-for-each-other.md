# A begun move and its giver's recovery waited for each other

**Found by** the simulator, in `homes` seed 8, once its loss of deposits applied to a re-homing too.

**How it showed.** A region was lost while it was taking slots from another, which then became its heir. `skerry region rehome` never ended, and the projects in those slots got 503 for good.
A power cut of the whole fleet during `skerry region balance` did the same.

**Cause.** A region gave no slots away while it doubted any of its rows. But it can settle no plan in a slot that it has closed, and it counts nothing while a move to it is under way.

**Fix.** Slots that are already closed now move with their doubts. The heir then [salvages](../design/salvage.md) their networks and asks the sites for the rest, as it does for a lost region.
A giver whose doubts came first still closes nothing until it has settled them.

**Failed tries.** I first let the count run beside the move, and then also before the lost region's retirement. The seed passed, but a test with a router in a closed slot still hung.

**Cost.** The heir of such a move counts too, which stops its other projects' keys, pins and networks for about ten seconds. Such a move ends only once the whole fleet runs 0.8.0.

**Tests.** `test_a_giver_takes_its_slots_back_although_it_must_count_their_heirs` and the next, in `tests/recovery/test_salvage.py`.
