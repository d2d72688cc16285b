# A restore undoes drains and aggregates

**Open.** Found by a model, testing the operator's tools on real processes. No fix has been tried.

After a backup, a host was drained and an aggregate was made. The restored site had that host in service again, and gave the aggregate's id to the next
one that was made. So a tool that remembers the id would edit another aggregate. The doctor found no problem, and the manual's account of a restore names neither loss.

**Cause.** Only the site stores whether a host is disabled, its aggregates, and the counter that numbers them. [Its settings](restore-undoes-what-no-host-was-told.md) are lost the same way.

**Tests.** `test_a_restore_keeps_a_host_disabled` and `test_a_restored_site_gives_no_aggregates_id_out_again`, in `tests/compute/test_what_only_a_site_stores.py`, are expected to fail.
