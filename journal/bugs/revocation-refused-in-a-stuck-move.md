# A token could not be revoked while its user's slot was stuck in a move

**Found by** a model, testing the operator's tools.

**How it showed.** In a fleet of two regions, the heir died during `region balance`. A revocation in a moving slot got 503 and the token went on working, though the old home was well.

**Cause.** The old home decides nothing in a moving slot, and only other regions could take an ending. An ending's own id could also fall in a moving slot of the region that was asked.

**Fix.** The old home can take the ending, and every ending gets an id in a slot that stays. A home that cannot carry one ending out now goes on to the others.

**A failed try.** That alone gave 504. To confirm any change, a site caught up with the heirs of all its home's moving slots. A change or a look-up by id now needs only the heir of its own slot.

## When every slot is leaving

A region that is being retired has no slot that stays. With a dead heir and no third region, the answer was still 503.

| Option | Verdict |
|---|---|
| Move one slot last | It only shortens the window, as the heir can die during that step too. |
| Log the ending in a closed slot | The heir may have ended the move already. Copies would then drop the ending as outdated, and the token would work again. |
| **The ending names the region whose log has it** | Chosen (`directory/left_endings.py`). No copy drops it, the slot's next home logs it as its own, and `region retire` waits until the heirs have read the giver's whole log. |

**Cost.** `Ending` has a new last field, which is used only once the whole fleet runs 0.8.0. A retirement makes two more calls for each remaining region.

**Tests.** `test_a_home_takes_the_ending_itself_for_a_slot_that_is_stuck_in_a_move` in `tests/directory/test_pending_endings.py`, and `tests/operations/test_left_endings.py`.
