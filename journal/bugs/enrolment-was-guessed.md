# Whether a site had enrolled was guessed

**Found by** a model, testing the operator's tools.

**How it showed.** After four nodes were added to a site of three, listings left it out and named nothing. After an address of an unbuilt site was corrected, healthy sites gave 503 for empty listings.

**Cause.** `Group.is_enrolled` was derived from the members' keys and from revocations, and repairs change both.

**Fix.** The register sets `has_enrolled` when half of a group's members have keys, and nothing clears it. A group of an earlier release is judged the old way until its next change, which stores that verdict.
In the map, an unbuilt site that 0.5.0 corrected looks like one whose every node was replaced. But the register knows which founders have never enrolled, and
if most have not, the site has not served. `skerry restart` publishes that once the regions are upgraded.

**What cannot be told.** If 0.5.0 corrected most of a site's nodes, it left no sign that they had never enrolled, so the site still counts. It could
[never start](corrected-site-never-starts.md) either, and is retired.

**Cost.** None.

**Test.** `tests/node/test_enrolled_groups.py`, and the last in `tests/operations/test_upgrade.py`.
