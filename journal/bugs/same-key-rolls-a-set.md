# The same public key from another file replaces a set's servers

Found by a model, testing files as people save them, on real processes.

A set's owner deleted its key pair, and imported the same key with `openstack keypair create --public-key`, from a file that ended in a newline. The fingerprint
was the same. An unchanged `PUT` then deleted all three servers with their disks. A file with the very same bytes replaced none.

**Cause.** `Template.meaning` in `models/server_sets.py`, and `compute/sets/keys.py`, compare the key's text letter by letter. A CRLF in place of the newline counts too.

**Fix.** A key that differs from one that the set knows only in white space or its comment takes that one's spelling. `Template.meaning` is unchanged, as servers store it.

**Test.** `test_the_same_key_from_another_file_replaces_nothing` in `tests/compute/sets/test_kept_disks.py`.
