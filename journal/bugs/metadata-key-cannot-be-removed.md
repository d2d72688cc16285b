# Stock clients cannot remove some metadata keys

**Open.** A model found it with stock clients on real processes. Its test in `tests/api/test_open_client_faults.py` is expected to fail.

`openstack server unset --property k8s.io/role` got 404 for a key that existed, and so did OpenTofu for such a key. `--property c#` exited with 0, and removed the key `c`.

**Cause.** The clients put a key into the path unescaped. Skerry takes any text as a key.

**What could mend it.** Nothing was tried. Refuse new keys with `/`, `#`, `?` or `%`, or let the route take the rest of the path, which mends only the slash.

**Until then,** replace all of the server's metadata with a `PUT`.
