# A new authority voided a lost region's last copies

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** One of three regions was killed, and the operator ran `skerry rotate authority --abandon-unreachable`. Then `region rehome` exited with 0, and a project's network gave 404, though every trustee had it. A restore onto new machines did the same.

**Cause.** A trustee's copy [counts only with its region's seal](stolen-trustee-forges-its-copy.md), and a seal lapses with its authority. A region that works seals its copies again when it gets a new certificate. A lost one cannot. In most fleets the rotation stopped by accident, as the lost region was the home of another group's record in the fleet map.

**Fix.** The rotation keeps the old authority until every region has a leader that is not waiting for its trustees or for the directory's changes. With `--abandon-unreachable` it looks before it abandons anything, so that a stopped region can simply be started. It always looks before it drops that authority. `--wait` bounds each wait, as it does for other commands. Accepting seals of a former authority was not tried, as a thief of that authority could then forge a copy.

**Cost.** A stolen authority stays good until a lost region is started, restored or re-homed.

**Not changed.** The rotation does not wait for the new seals themselves. Its change of the fleet map prompts them, and a region that was killed as soon as the command had ended lost nothing, in two runs.

**Test.** `tests/operations/test_rotation_with_a_lost_region.py`.
