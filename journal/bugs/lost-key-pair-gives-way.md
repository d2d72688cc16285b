# A lost key pair was dropped if its name had been used again

**Superseded** by [a directory change is confirmed only once a restore is sure to find it](../design/confirm-once-copied.md).

**Found by** a model, reading the code, and then shown in the simulator.

**How it showed.** A key pair was confirmed, and only one site had its copy when its region was restored without that site. The user made
another of the same name. When the site returned, the first key was gone for good. The manual says that such a record comes back renamed.

**Cause.** Other records clash on a name that is apart from their id, and that conflict starts the renaming. A key pair's name is its key.
So the two were merged as versions of one record, and the later one won.

**Fix.** After the merge, a lost key pair that differs from the one that now has its name is stored as `NAME-FINGERPRINT`
(`directory/stragglers.py`). The name depends only on the key, so a second site or a second try adds no second copy.
If the user has since deleted the name, it stays deleted.

**Cost.** One more write for each such key pair.

**Test.** `test_a_lost_key_pair_whose_name_was_used_again_has_another` in `tests/operations/test_taken_back.py`.
