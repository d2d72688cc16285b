# A revert that crossed a leader of 0.5.0 went on as a migration

**Found by** a model, reading the code after testing an upgrade under load.

**How it showed.** With real disks, a revert that a leader of 0.5.0 finished gave the right disk back. But in the simulator,
with the record rewritten as that leader does, a revert whose guest failed to start erased the disk that it was to return to.

**Cause.** 0.5.0 does not know `Move.goes_back`, and drops it.

**Fix.** `with_its_direction` tells a revert by its status and task, which 0.5.0 keeps.

A leader of 0.5.0 that took the failure itself still erased that disk. So it is not told. A leader's welcome says that it is
newer than that, and a return to the former host has a task of its own. Under a leader that does not say so, the agent tries the start again
until it works or another leader takes over. A failure that a newer leader never heard is dropped with its session, so an older one does not get it either.

**Cannot be fixed here.** A revert that 0.5.0 begins erases the newer copy first. That removal looks like a deletion, and the agent that gets it
knows nothing of the other host. Nor can an agent hold back the answer that 0.5.0 gives for a fenced host.

**Cost.** Such a guest stays off, in REVERT_RESIZE, until it starts or its site's leader is upgraded. `skerry restart` upgrades the leader before the
agents, and an agent of 0.5.0 still reports the failure.

**Test.** `test_a_revert_that_an_older_leader_has_rewritten_is_still_one` in `tests/compute/test_erasing_last.py`, and the two after it.
