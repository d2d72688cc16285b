# Open: after a rotation, a key no longer tells two passwords apart

**Found by** a model, testing access on real processes.

**How it shows.** A keyed launch has an `adminPass`. After `skerry rotate token-keys`, the same request with another password gets the first
answer where it got 409. No second server is made, and the answer holds no password, but the guest has the first one.

**Cause.** The password is left out of the key's fingerprint, so that no log or backup lets it be guessed. It is kept encrypted to the nodes' token
keys instead, and a rotation discards those.

| weighed, and not built | why not |
|---|---|
| 409 whenever it cannot be compared | A true repeat would be told that its request was another. |
| A salted hash, slow or cut short | Whoever has a backup could test guesses at a guest's root password for as long as the guest lives. |
| Encrypting it again at each rotation | It would work. Each node would have to keep its old key until its site had rewritten every key's record, also across restarts and a rotation after a theft. |

**Test.** `test_a_key_tells_passwords_apart_after_the_token_keys_are_replaced` in `tests/compute/test_guest_setup.py`, expected to fail.
