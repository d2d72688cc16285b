# A region that was restored without another gave that one's names out again

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A user, a project and a flavor of one region took names that a second region settles. The second was restored with `--give-up`
for the first. Each name could then be taken again, also after the first had returned.

**Cause.** A restored region rebuilds its claims on names once, from its copy of the other regions' records. That copy was the backup's.

**Fix.** A node that takes a name looks in its own copy first. If another region's record has the name there, it asks that record's home, as it would
after meeting the claim, and answers 409, or 503 while that home is silent. This also holds however else a claim was lost.

That left the name free at a site that had not heard of its holder either. So the restored region also gives out no name until it has caught up with
each region that was given up, and has rebuilt its claims again.

**Cost.** One more read, when a name is taken within moments of its release. While a given-up region stays silent, a new name gets 503 at the restored one too.

**Test.** `tests/operations/test_names_after_restores.py`.
