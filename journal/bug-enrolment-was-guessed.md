# Whether a site had enrolled was guessed

**Found by** a model, testing the operator's tools.

**How it showed.** After four nodes were added to a site of three, listings left it out and named nothing. After an address of an unbuilt site was corrected, healthy sites gave 503 for empty listings.

**Cause.** `Group.is_enrolled` was derived from the members' keys and from revocations, and repairs change both.

**Fix.** The register sets `has_enrolled` when half of a group's members have keys, and nothing clears it. A group of an earlier release is judged the old way until its next change, which stores that verdict.
So, **still open,** an unbuilt site that was corrected under 0.5.0 counts until it is built or retired: its record is that of a site whose every node was replaced.

**Cost.** None.

**Test.** `tests/node/test_enrolled_groups.py`.
