# A named site's server is in one listing and not in the next

**Open.** No design can mend it while a cut site lists its servers, and the other sites go on listing.

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it shows.** While a site is named as unavailable, one endpoint lists its new server and another then does not. That lasts about 25 s, or as long as their index nodes cannot exchange rows.

**Cause.** A site, and an index node that hears it, list a row before the other index nodes have it.

**Two histories.** Site A is cut. In the first, a client launches a server at A and lists it there. In the second, nobody does anything. Site B gets the same messages in both, so its next
listing is the same. It cannot have the server. If it is refused, one cut site stops every other's listings. So it lacks the server and names A, and `complete=true` refuses it.
An index node could hold a row back until its peers had it, but A's own listing would still differ.

**Test.** `test_a_server_that_one_listing_showed_is_in_the_next_at_another_site` in `tests/listing/test_open_cut_answers.py` is expected to fail. Its first listing is at the named site.
