# Stock clients cannot remove some metadata keys

A model found it with stock clients on real processes.

`openstack server unset --property k8s.io/role` got 404 for a key that existed, and so did OpenTofu for such a key. `--property c#` exited with 0, and removed the key `c`.

**Cause.** The clients put a key into the path unescaped. Skerry takes any text as a key.

**Fix.** A metadata key, of a server or an image, is the whole rest of the path.

A `#` never leaves the client, so the requests to remove `c#` and `c` are the same bytes. If the server, image, project or network resource has another key or tag that such a client would send alike, the removal gets 400, which says to give it as `c%23`. Refusing such keys, as Nova does, would break programs that follow 0.7.0's manual, and help no server that has one.

**Cost.** A stock client's removal first reads the server, and it cannot remove `c` while `c#` is there.

**Test.** `tests/api/compute/test_odd_labels.py`.
