# The doctor found no problem while a region could not store its feed

**Found by** a model, while [a deleted project stopped a feed](deleted-project-stopped-a-feed.md) on real processes.

**How it showed.** A region copied nothing more of another's log, and `skerry doctor` said "Problems: none".

**Cause.** The feed's silence was counted from the last answer, whether or not that could be stored. The error was dropped.

**Fix.** An answer that cannot be stored counts as none, so the doctor and the alert report `directory_feed`. The leader logs the cause once.

**Cost.** None.

**Test.** `tests/monitoring/test_stuck_feed.py`. It makes the store fail, as the only known cause is fixed.
