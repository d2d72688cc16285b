# A keyed repeat was refused under a leader of 0.5.0

**Partly superseded** by [a key with no site has one deciding home](../design/one-home-for-a-key.md).

**Found by** a model, testing a rolling upgrade on real processes.

**How it showed.** A keyed launch with no site was repeated through an upgraded follower of another site, whose leader was not upgraded. It got 503, "has no procedure".

**Cause.** The repeat had found the first answer. It then withdrew its own attempt, so as to record where the key had landed, and 0.5.0 has no such procedure.

**Fix.** Under such a leader it records the route without withdrawing. A route ends a key's first attempt in 0.5.0 too.

**Not taken.** Ignoring every failure of that step. A site that has given the first answer would then not know it, and could launch a twin once it is cut off.
So a repeat still gets 503 if its site cannot commit the route, or if an earlier copy has already sent an attempt to a site of 0.5.0.

**Cost.** None.

**Test.** `tests/compute/test_repeat_under_an_old_leader.py`.
