# A launch that was shed on its way to a site got 503

**Found by** the chaos check, in three small labs that shared four cores.

**How it showed.** A keyed launch with no site got 503, "Cannot choose a site: site-002/node-2 is overloaded", though no site was out of reach.

**Cause.** Every failure to write the key's route was turned into a 503. So was the refusal of an overloaded site to which a launch with no key had moved on.

**Fix.** Both stay 429, as [overload](../../docs/reference/api.md#overload) does everywhere else.

**Cost.** None. Both statuses promise that nothing was done.

**Test.** `tests/compute/test_shed_siting.py`.
