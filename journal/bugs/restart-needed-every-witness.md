# A restart beside a dead node needed every witness

**Found by** a model, testing the [smaller quorums of witnesses](../design/two-witnesses-store.md) on real processes. No release had it.

**How it showed.** One node was dead, another was restarted with SIGTERM, and one host of six died meanwhile. No machine had rebooted, yet every write got 503 for the 25 s tried.
After SIGKILL the site served. A rack that lost power during `skerry restart` would do the same.

**Cause.** A clean stop leaves a mark, which the next process withdraws by a recovery. Every recovery had come to need all the witnesses.

**Fix.** A replica that has not rebooted has forgotten nothing, so it needs no testimony. Two witnesses must store its new incarnation, and whoever would use the old mark hears them all.

**Not covered.** The recovery model has no restart without a reboot. The `resumption` scenario storms it.

**Tests.** `test_a_node_that_restarts_with_no_reboot_needs_only_two_witnesses` and `test_a_mark_that_two_witnesses_saw_withdrawn_is_spent_though_one_forgets` in `tests/store/test_resuming.py`.
