# Deleting a project stopped another region's feed

**Found by** a model, testing access on real processes.

**How it showed.** A project's 40 users, homed in another region, had 450 trusts each. After its deletion, that region could copy nothing more from the project's: "A transaction may write 8388608 bytes, not 11581596".
Users of new projects got 503 or 504, and a restart did not help.

**Cause.** The transaction that copied a batch also deleted every credential that the batch ended. It never fitted, and the feed tried it for ever. A deleted user and a trimmed deletion took the same path.
At the project's own home the cascade stopped after 5,000 records instead, and the rest stayed listed for good.

**Fix.** A change only notes what is due, and the leader [erases it in small steps](../design/cascades-in-steps.md). A region that is stuck copies the batch as soon as an upgraded node leads it.

**A failed try.** With only that, a stuck lab of 0.7.0 stayed stuck in two runs of two. Each retry stalled its leader for 3 to 4 s, so `skerry restart` skipped the region as unwell.
The command now looks again for up to 20 s while a majority answers. The next run came free.

**Cost.** Erasing 18,000 trusts takes at least 45 s. No client sees them meanwhile. A restart takes 20 s longer to skip a group with a dead node.

**Tests.** The first three in `tests/directory/test_cascades.py`, and `tests/operations/test_restart_of_a_stalling_group.py`.
