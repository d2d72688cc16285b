# Parallel large batches that are over the quota get 503 for 403

**Found by** a model, testing the core.

**How it shows.** With no fault, a project whose limit is 10 servers sends 45 batches of 17 to one site at once. In a lab of six sites, 21 got 403.
The other 24 waited 7 s, and got a 503 that says to try again. Batches of 16 all got 403 within 0.6 s.

**Cause,** by reading. A batch of over 16 is heavy, and `_run_in_turn` in `store/transactions.py` lets only one of a project's heavy transactions be postponed at a time.
So each joins the line for rights only after the last has ended, and needs a census of its own.

**Fix.** All of them join the line, so one verdict refuses them all. Only one keeps its turn while it waits. The others run again only as far as their heavy work,
so a copy of a keyed batch still finds its first answer. There they take the verdict, or wait for another turn.

**Cost.** A site asks for the rights of all waiting batches at once, as it does for small launches.

**Test.** `tests/quota/test_parallel_large_batches.py`.
