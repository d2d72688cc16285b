# A host gave its former site's usage to its new one

**Fixed.** Found by a model, testing restores on real processes.

An empty host moved to another site with its data directory. When that site was restored, a server that the host had once run was billed twice.

A host has one file of deletes, and the new site compared the other's revisions with its own. It now ignores a delete whose id names another site. It also
ignores such a keepsake's revision, which could have passed for a sign of lost writes after a power cut. That second case was found by reading, and has no test.

Test: `test_a_host_brings_no_usage_from_its_former_site` in `tests/compute/test_restored_usage.py`.
