# A keyed launch that named no site made a twin through another site

**Found by** a model, reading the manual's limits.

**How it showed.** The same keyed request, sent to two sites, made two servers, with no fault.

**Cause.** Where such a launch went was recorded at the site that it entered, and no other site asked.

**Fix.** Before an attempt is sent, it is claimed at the project's region, under its key and its body's fingerprint. A copy that meets
another's claim asks that site for the first answer. If nothing has landed there after a second, that site commits that nothing will, and the
claim passes on. A refusal gives the claim back. A repeat through a site that has answered it needs no region.

A site whose region is silent asks its four nearest sites whether the launch has landed there. If it has not, and one answers, the launch gets 503. If none does, the site is cut and must
still launch, so it notes the key in the launch's transaction, and claims it when it can. It does the same where the project has a reserve, which must need no other
site; beside a region of 0.5.0; and for a region that one site's cut can silence. In those cases, a copy that races it or has landed further away still makes a twin.

**What cannot be fixed.** A copy on each side of a cut. The cut site cannot tell a key that was used elsewhere from a new one, so it
could avoid the twin only by refusing every such launch. The others cannot tell a key that the cut site has just used from a new one, so they
could avoid it only by refusing them all while any site is cut. Keys that were used before the upgrade have no claim either.

| option | why not |
|---|---|
| The region keeps the key's whole route | A site that is cut later must know by itself where its launches went. |
| Withdraw a rival at once | One that waits for quota would be withdrawn, and two copies could end each other until their deadlines. |
| One claim for a key, whatever the body | A program that uses one key through each site, for different servers, would get 409. |

**Cost.** A keyed launch that names no site waits one round trip to its project's region, one more for each site that it moves on to, and
one more if it is refused. At a cut site it waits up to 3.5 s. Outside a reserve, it gets 503 while that region has no majority. Other launches pay nothing.

**Tests.** `tests/compute/test_key_repeats.py`. `test_a_copy_on_each_side_of_a_cut_makes_one_server` is expected to fail.
