# A deleted rule stays at connected sites while its region is down

**Open.** [Reads no longer show the old rule](connected-site-showed-an-old-plan.md), but the sites still lack the change.

**Found by** a model, tracing a run of `verification/record --profile regions` (seed 392100).

**How it shows.** A project has a server in one group at each of six sites. A rule is deleted with 204, and the project's region loses its nodes just after
that answer. On real processes, three sites in one run and two in another still had the rule 20 s later, while the rest had dropped it. None had it when the region
died 3 s after the answer. No site was cut, and such a change should reach [every connected site and its hosts within 5 s](../../docs/reference/networks.md).
The hosts were fake, so no packet was tried.

Those sites now answer 503 to reads of the project's groups, even their own servers', until the region is back.

**Cause.** Keepers pass on a silent home's `NetworkNames`, so every site learns the new version. But `Copier` and `HeldPlans` fetch the plan only from the region.

**Test.** `test_a_deleted_rule_leaves_every_site_though_its_region_dies`, in `tests/networks/test_open_copies.py`, is expected to fail.
