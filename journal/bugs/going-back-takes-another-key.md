# A colleague who goes back to a template replaces the servers that have it

**Found by** a model, reading [the fix that gave a set's key an owner](colleagues-put-rolls-a-set.md). Another showed it on real processes.

**How it showed.** A roll went from a template with one member's key `deploy` to a template with no key. Another member sent the first template again. The servers that still had it were replaced, with that member's own `deploy`. A member with no such pair got 400.

**Cause.** `compute/sets/keys.py` knew only the set's present key.

**Fix.** `ServerSet.former_keys` has each earlier key with its owner and the digests of its templates. A template that the set has had means the key that it had, by the same rule as the present one. A key that its owner has replaced is forgotten.

Remembering keys by name alone was rejected: a member who later names their own pair in a new template would get a key that may be a leaver's.

**Cost.** A set's record grows by its earlier keys, at most 16 and 32 KiB, and by up to 64 digests for each. A set does not know the templates that it left before the fleet ran 0.8.0.

**Test.** `test_a_colleague_who_goes_back_to_a_template_goes_back_to_its_key` and the next in `tests/compute/sets/test_kept_disks.py`.
