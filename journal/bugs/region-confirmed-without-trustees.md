# A region with a dead node confirmed changes that no trustee stored

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** After a power cut of the fleet one region node stayed dead, and the operator vouched for the others. A network that was confirmed 40 s later was gone after the region's next restore.

**Cause.** A region whose copies were lost forgot its trustees. It appointed others only once all of its nodes answered, a check that was meant for the upgrade from 0.6.0. With no trustees, it confirmed everything at once.

The simulator lost a network in two more windows of that kind. One was the time in which any such region hears from its sites.
The other followed a change of trustees: a copy that was still filling passed for stored, while the old ones were cleared.

**Fix.** An upgraded region confirms only what enough sealed copies have, and appoints trustees whether or not all of its nodes answer.
[The design](../design/salvage.md) says how it keeps serving through both windows.

**Cost.** Some decisions now wait for a copy to be filled. The design lists them.

**Tests.** `tests/recovery/test_salvage.py`, from `test_a_region_with_a_dead_node_has_trustees_again_after_a_power_cut` on.
