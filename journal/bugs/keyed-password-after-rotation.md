# After a rotation, a key no longer told two passwords apart

**Found by** a model, testing access on real processes.

**How it showed.** A keyed launch had an `adminPass`. After `skerry rotate token-keys`, the same request with another password got the first
answer where it had got 409. The guest had the first password.

**Cause.** The password is left out of the key's fingerprint, so that no log or backup lets it be guessed. It is kept encrypted to the nodes' token
keys instead. A rotation discarded those, and a password that could not be read counted as equal.

**Fix.** `compute/idempotency/key_passwords.py`. Whenever the site has a new token key, its leader encrypts each such password again. A node keeps its former
keys in memory for that, so it does not matter whether the sweep or the rotation ends first. A password that still cannot be read gives a 503 that names the server.

| not taken | why |
|---|---|
| 409 whenever it cannot be compared | A true repeat would be told that its request was another. |
| A salted hash, slow or cut short | Whoever has a backup could test guesses at a guest's root password for as long as the guest lives. |
| Keep the former keys on disk | A stolen machine would give away more than it does. |

**Cost.** A write for each remembered key with a password, at each new token key. A new leader reads its keys once. A true repeat with a password gets 503, where it got 202,
if the site was restored to before a rotation, was rotated under 0.5.0, or had its leader restart between the rotation and the end of the sweep.

**Tests.** The three from `test_a_key_tells_passwords_apart_after_the_token_keys_are_replaced` on, in `tests/compute/test_guest_setup.py`.
