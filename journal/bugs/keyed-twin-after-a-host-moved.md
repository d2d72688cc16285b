# A keyed launch on a host made a twin once that host had moved

**Found by** a model, reading the code. It showed in the simulator.

**How it showed.** An admin launched with a key, a host and no zone. The host was drained, removed and enrolled at another site. The same request then made a second server.

**Cause.** The site was taken from the host, and the launch was then treated as if it had named that site. The new site had never seen the key.

**Fix.** Such a launch names no site, so it is [claimed at its region](keyed-twin-through-another-site.md) like any other, under the fingerprint of the request as it
was sent. Its site still stores the fingerprint that has the site in it, so keys of 0.5.0 give their first answer.

**Not taken.** Asking every site for the key. Each such launch would wait for a cut site, and then have to guess or refuse.

**Cost.** A new launch of this kind makes one more call to its host's site, and one to its project's region. Outside a reserve, it gets 503 while that region has no majority.
Naming the zone avoids both. A key that 0.5.0 stored has no claim.

**Test.** The last in `tests/compute/test_key_repeats.py`.
