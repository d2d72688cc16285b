# A deleted rule stays at connected sites while its region is down

**Found by** a model, tracing a run of `verification/record --profile regions` (seed 392100).

**How it shows.** A project has a server in one group at each of six sites. A rule is deleted with 204, and the project's region loses its nodes just after
that answer. On real processes, three sites in one run and two in another still had the rule 20 s later, while the rest had dropped it. None had it when the region
died 3 s after the answer. No site was cut, and such a change should reach [every connected site and its hosts within 5 s](../../docs/reference/networks.md).
The hosts were fake, so no packet was tried.

Those sites now answer 503 to reads of the project's groups, even their own servers', until the region is back.

**Cause.** Keepers pass on a silent home's `NetworkNames`, so every site learns the new version. But `Copier` and `HeldPlans` fetch the plan only from the region.

**Fix.** It has two parts.

- `NetworkNames` has a mark for each rule. A site whose plan is older gives its hosts only the rules that still have one (`remains.without_deleted_rules`). That needs no other site.
- While the region is silent, a site's leader asks other sites for the confirmed version, 16 at each try (`networks/lending.py`). It takes only a plan with the
  directory's digest, so a stolen site cannot forge one. It stores that as a `SeenPlan`, which reads and hosts use.

**Not chosen.** Storing it as the site's `PlanCopy` would have marked the site as level, though blocks, peers and moved ports come only with the region's answer.

**Cost.** A site that is two edits behind drops a deleted rule before it has the rule that replaces it, so it can refuse new connections until the plan comes.
A site that stays behind for a second makes one more small call to the region.

**If no site had the plan,** added rules and other edits waited for the region. But three trustees have stored it, so sites now ask those first, and they lend from their deposits.

**Test.** `test_a_deleted_rule_leaves_every_site_though_its_region_dies` in `tests/networks/test_deletions_in_faults.py`, and `tests/networks/test_lent_plans.py`.
That last case is in `tests/networks/test_open_reads.py`.
