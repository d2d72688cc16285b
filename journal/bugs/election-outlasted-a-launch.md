# A change of leader failed two kinds of launch

**Found by** the chaos check, seed 820002, on cores with no idle time; and a model, testing real processes under partitions.

**How it showed.** A launch that was waiting for rights when its site's leader changed got 504, though the site had its majority. An affinity group's first launch got 503 while its region replaced a leader.

**Cause.** A parked transaction was refused with 5% of its time left, so that the refusal could commit. That is 0.4 s at first, but the next leader parks it again, and 5% of the rest
can be less than a commit takes. The run's logs show a hand-over in the middle of both launches, and the simulator gives the same answer with slow syncs.
A pin waited 3 s for its region, which can take 4 s to replace a frozen or deaf leader.

**Fix.** The refusal gets 0.4 s, or half of what is left. A pin waits for 5 s.

**Cost.** A launch that has moved to a new leader gives up as much as 0.4 s sooner. An affinity launch whose region or former site is silent may get its 503 after 5 s, not 3.

**Tests.** `test_a_postponed_transaction_that_moves_late_is_still_refused_in_time` in `tests/store/test_transactions.py`, and `tests/compute/test_pins_in_an_election.py`.
