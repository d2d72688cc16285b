# Parallel large batches that are over the quota get 503 for 403

**Open.** The 503 truly says that nothing was done. `tests/quota/test_parallel_large_batches.py` is expected to fail.

**Found by** a model, testing the core.

**How it shows.** With no fault, a project whose limit is 10 servers sends 45 batches of 17 to one site at once. In a lab of six sites, 21 got 403.
The other 24 waited 7 s, and got a 503 that says to try again. Batches of 16 all got 403 within 0.6 s.

**Cause,** by reading. A batch of over 16 is heavy, and `_run_in_turn` in `store/transactions.py` lets only one of a project's heavy transactions be postponed at a time.
So each joins the line for rights only after the last has ended, and needs a census of its own.

**A possible fix.** Let all of them join the line, so that one verdict refuses them all, and take turns only when they run again.
