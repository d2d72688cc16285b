# A token could not be revoked while its user's slot was stuck in a move

**Found by** a model, testing the operator's tools.

**How it showed.** In a fleet of two regions, the heir died during `region balance`. A revocation in a moving slot got 503 and the token went on working, though the old home was well.

**Cause.** The old home decides nothing in a moving slot, and only other regions could take an ending. An ending's own id could also fall in a moving slot of the region that was asked.

**Fix.** The old home can take the ending, and every ending gets an id in a slot that stays. A home that cannot carry one ending out now goes on to the others.

**A failed try.** That alone gave 504. To confirm any change, a site caught up with the heirs of all its home's moving slots. A change or a look-up by id now needs only the heir of its own slot.

**Cost.** None.

**Still open.** A region that is giving up every slot, to a dead heir with no third region, has nowhere to store an ending. The answer is 503, and the token works until the heir is back and the revocation is repeated.
Moving one slot last would only shorten the window, as the heir can die during that step too. A fix needs an ending that is homed with a region and not with a slot, which was not tried.
`test_a_home_that_gives_every_slot_to_a_dead_heir_takes_a_revocation` is expected to fail.

**Test.** `test_a_home_takes_the_ending_itself_for_a_slot_that_is_stuck_in_a_move` in `tests/directory/test_pending_endings.py`.
