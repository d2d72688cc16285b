# A restored site's usage lacks a silent host that is newer than the backup

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it showed.** Until that host connected, a report got 200 and left out what its servers used.

**Cause.** The site waits only for hosts that it knows of. `skerry group restore` names the others, but nothing did when a site noticed a loss by itself.

**Fix.** Such a site takes them from its region's roster, and does not overwrite that roster while a loss is in doubt. A cut site learns of them only at the heal.

**Cost.** A host that was removed after the region last heard of the site's hosts is awaited again, until it is fenced and removed once more.

**Test.** `tests/compute/test_usage_of_new_hosts.py`.

**Still open.** If no other host heard of the lost writes, a cut site notices no loss, and its report gets 200 without that host's usage. That is expected to fail in `tests/compute/test_open_rare_cases.py`.
