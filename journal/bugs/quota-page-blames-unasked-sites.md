# The quota page called sites unreachable that it had not asked

**Found by** a model, testing the console.

**How it showed.** With two of a region's three nodes killed and no cut, a tenant's quota page marked healthy sites `unreachable`.
In the simulator the API named them only when the dead nodes were all of the fleet's index nodes: one of three pairs with one region, and no pair with two.

**Cause.** Without the ledger, a read of quota asks no other site, and counts them from a listing. With no index, their rows grow old and the listing names them, as it should.
The page showed that with the word that it uses for a site that did not answer.

**Fix.** Without the ledger the page says `unseen`, as the fleet's page does at a cut site. The API is unchanged.

**Cost.** A site that really is cut also shows as `unseen` there until the ledger answers.

**Test.** `test_a_quota_without_its_ledger_calls_no_site_unreachable_as_it_asked_none` in `tests/monitoring/test_console_truth.py`.
