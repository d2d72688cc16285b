# Two pulls of one copy ended each other for ever

**Found by** the simulator, `fleet` seed 77100897.

**How it showed.** One project's rows at an index were 92 s old, long after every fault had ended.

**Cause.** A failed pull forgets all of its publisher's gaps, so the next push began a second pull of a copy that was still being pulled. The publisher keeps one transfer for each peer and copy, so each new pull
ended the last, and that failure began another.

**Fix.** A copy is never pulled twice at once from one publisher.

**Cost.** A stalled pull waits for its timeout of 11 s before the same publisher is asked again. Another is still asked after 1.2 s.

**Test.** `tests/listing/test_stalled_pulls.py`, which fails one pull while another runs.
