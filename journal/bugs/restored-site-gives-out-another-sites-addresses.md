# A restored site goes back to a network that another site now has

**Open.** Found by a model, testing the operator's tools.

A site was backed up and then given another network, and a second site was given the one that it had freed. After the first site's restore, with its hosts and region up, a launch there got the address of a running server at the second site.
The restore said nothing, and the doctor found no problem, though the adopted servers lay outside the site's network.

**Cause.** The network is only in the site's `SiteSettings`. `compute/site/overlaps.py` checks a change, but no step of a restore does, and `addresses.recover` accepts a guest's address from any network.

**What could mend it.** Take the network back from the region, which is told of it, or from the operator's directory. Give out no address until then.

**Test.** `test_a_restored_site_gives_out_no_address_of_another_site`, in `tests/operations/test_gaps_in_repairs.py`, is expected to fail.
