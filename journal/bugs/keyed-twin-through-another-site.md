# A keyed launch that named no site made a twin through another site

**Partly superseded** by [a key with no site has one deciding home](../design/one-home-for-a-key.md).

**Found by** a model, reading the manual's limits.

**How it showed.** The same keyed request, sent to two sites, made two servers, with no fault.

**Cause.** Where such a launch went was recorded at the site that it entered, and no other site asked.

**Fix.** Before an attempt is sent, it is claimed at the project's region, under its key and its body's fingerprint. A copy that meets
another's claim asks that site for the first answer. If nothing has landed there after a second, that site commits that nothing will, and the
claim passes on. A refusal gives the claim back. A repeat through a site that has answered it needs no region.

A site whose region is silent asks its four nearest sites whether the launch has landed there. If it has not, and one answers, the launch gets 503. If none does, the site is cut and must
still launch, so it notes the key in the launch's transaction, and claims it when it can. It does the same where the project has a reserve, which must need no other
site; beside a region of 0.5.0; and for a region that one site's cut can silence. In those cases, a copy that races it or has landed further away still makes a twin.

**What cannot be fixed.** A copy on each side of a cut. Let site A be cut, let B be another, and let each hold room and rights. Take a new key, and three histories:

1. The request enters at A alone. A must launch it, as a cut site launches within its rights.
2. It enters at B alone. B's side must launch it, or one cut site would stop such launches everywhere.
3. It enters at both.

No message crosses the cut, so A sees in 3 exactly what it sees in 1, and B's side what it sees in 2. Both launch. Giving each key to one side beforehand, as by a hash, breaks 1 or 2 for the keys of
the other. Nor can the twins be made one afterwards: each client has been given another id, and each guest may have written to its disk.

Tried: a site that reaches neither its region nor a neighbour refuses such a launch. The copy at the cut site then gets 503, but so does every first attempt there, even within a reserve,
which failed `test_a_launch_at_a_cut_site_is_known_elsewhere_once_it_heals`. That gives up history 1, which 0.5.0 promised, for a repeat through another site, which it did not.

Keys that were used before the upgrade have no claim either.

| option | why not |
|---|---|
| The region keeps the key's whole route | A site that is cut later must know by itself where its launches went. |
| Withdraw a rival at once | One that waits for quota would be withdrawn, and two copies could end each other until their deadlines. |
| One claim for a key, whatever the body | A program that uses one key through each site, for different servers, would get 409. |

**Cost.** A keyed launch that names no site waits one round trip to its project's region, one more for each site that it moves on to, and
one more if it is refused. At a cut site it waits up to 3.5 s. Outside a reserve, it gets 503 while that region has no majority. Other launches pay nothing.

**Tests.** `tests/compute/test_key_repeats.py`. `test_a_copy_on_each_side_of_a_cut_makes_one_server` is expected to fail.

**The same key with another body.** Through another site it makes a second server. That is right, as a key belongs to a project and a site. But a true
repeat of the first body then got 409 through that site, with "Nothing was done", though its server ran. On that refusal the endpoint now asks the region
where this body has landed. If the region is unreachable the 409 stands, as a cut site must still refuse a key that was reused there.
