# A revoked token could be exchanged for one that was good everywhere

Suspected by a model from reading, and reproduced in the simulator.

**How it showed.** A token that itself came from an exchange was revoked. A cut site, which had not heard of that, exchanged
it, and the new token worked at every site.

**Cause.** A token named only itself and its login, so a revocation of anything between the two did not touch it.

**Fix.** A token names every token that it descends from.

**Cost.** Revoking an exchanged token now also ends those made from it, and the 18th exchange in a row gets 401.

**Test.** `test_a_revoked_token_that_a_cut_site_exchanges_gives_none_that_outlives_the_cut` in
`tests/directory/test_ended_access.py`.
