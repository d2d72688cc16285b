# A re-homing dropped networks that three trustees still held

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A power cut took a region for good, and rebooted two of its sites. `skerry region rehome` exited with 0, and a confirmed network, subnet, router and rule got 404. A restore after the same faults kept them.

**Cause.** The heir had a way of its own to choose a copy, which gave nothing unless a copy was proved to be the latest. It also discarded a proved copy of a region that was itself still recovering.
It then asked only the sites, which know nothing of a network that no server uses.

**Fix.** Both repairs choose with `best_source`, and [salvage](../design/salvage.md) a copy that is not whole.

The heir also noted that it must ask the sites in the same step that logged the move. The directory could then have the move while the trustees lacked that note.
An heir that was restored at that moment took the slots for counted. The note is now deposited first.

**Cost.** The heir reads one copy that it used to skip.

**Tests.** The `by_rehoming` cases in `tests/recovery/test_salvage.py`, and `test_an_heir_that_goes_back_at_once_remembers_that_it_must_count`.
