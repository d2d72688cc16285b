# A hand-over under load often lost its election

**Found by** a model, when another change shifted the timing of `test_a_hand_over_fails_no_write`. On 0.5.0 that test fails for
50 seeds of 200, though not for the one that it uses.

**How it showed.** The chosen successor was refused, and the group had no leader for about 0.7 s, until another won.

**Cause.** A hand-over stops new transactions, but not those that already waited for company. Their timer rang after the
successor had been told to stand, so its log was no longer the best.

**Fix.** They are held while a hand-over is under way, and go to the new leader like any other write. All 200 seeds pass. Running
them first also worked, but broke the rule that a waiting write is refused when its leader steps down.

A parked transaction that was woken just after the successor was told had the same effect, and is now held too. Its waker
forgets it, as if it had run. If the hand-over fails it runs, and can park again as a newcomer.

**Test.** `tests/store/test_hand_over.py`.
