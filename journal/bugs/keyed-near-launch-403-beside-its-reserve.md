# A keyed launch with `near` does not go on to its reserve

**Found by** a model, testing the core.

**How it shows.** A project's whole quota is reserved at one site. A keyed launch near a full site, sent through a third, gets 403. With no key it gets 202.

**Cause,** from reading the code. `_launch_keyed` in `compute/launching/siting.py` takes the entry site's refusal as final, even if the search chose that site.

**Fix.** Keyed and plain launches share one loop, `Siting.launch`. A keyed attempt that has been withdrawn is a definite refusal, and the entry site's is final only if it was the first choice.

**Cost.** A keyed launch that a far site refuses as overloaded sends that site one withdrawal.

**Test.** `test_a_keyed_launch_near_a_full_site_goes_on_to_its_reserve` in `tests/compute/test_ways_of_launching.py`.
