# A busy site was down for 25 s while one node copied the other's log

**Found by** a model, in [one run of `verification/one_machine`](../design/refuse-only-for-a-queue.md).

**How it showed.** A large site had one dead node, and the other two rebooted. It was down for 25 s, while one of them copied the other's log.

**Cause.** A recovering replica fetches all that follows its last known commit, and a leader may have 8 MiB in flight. Each fetch carried 32 KiB, a size that was chosen for a region's lossy links,
and took a turn of two full loops. In the simulator, 6.6 MB with round trips of 0.1 s took 24.2 s. The run itself was not traced, so it may have had another cause as well.

**Fix.** Within a site a fetch carries 512 KiB, and that case takes 3.9 s. We had tried this before, and dropped it as a crowded machine could not show a gain.

**Cost.** Repeats of such a fetch [filled a thin network](large-pieces-filled-a-sites-network.md), so pieces now grow to that size only while they come promptly.

**Test.** `test_a_busy_site_with_a_dead_node_soon_copies_what_was_in_flight_at_a_reboot` in `tests/store/test_recovery.py`.
