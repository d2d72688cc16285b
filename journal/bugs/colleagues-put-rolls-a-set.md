# A colleague's unchanged template replaces a set's servers

A model found it on real processes.

Two members each had a key pair named `deploy`. One made a set with it. The other read the set and sent its template back unchanged. Both servers were deleted with their disks,
and the template read the same before and after. When the first member sent it, they stayed.

**Cause.** `_template` in `api/fleet/server_sets.py` looks `key_name` up among the caller's key pairs at every `PUT`. The public key counts in `Template.meaning`, but no reply shows it.

**Fix.** A set stores whose key it has (`compute/sets/keys.py`). While `key_name` stays, only that user can change the key. Always keeping the stored key was rejected, as it would ignore an owner's new key without a word. The set's `user_id` cannot serve, as any `PUT` changes it.

**Cost.** Another member needs another name to put their own key in. A set that 0.7.0 changed has no known owner until someone sends a matching key, and answers 409 if only the key would differ.

**Test.** `test_only_its_owner_changes_a_sets_key_under_the_same_name` and the next, in `tests/compute/sets/test_kept_disks.py`.
