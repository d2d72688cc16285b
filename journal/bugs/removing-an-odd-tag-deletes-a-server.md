# Removing an odd tag deletes a server

**Found by** a model, testing [the fix for `c#`](metadata-key-cannot-be-removed.md) with the stock command on real processes.

**How it showed.** `openstack server unset --property .. web`, or `--tag ..`, deleted the server and exited with 0. An image went the same way. Removing the tag `#x` removed every tag. Removing the key `/c` or `./c` removed `c`, and a flavor's extra specs had no check at all.

**Cause.** A stock client puts the name into the path unescaped, and then tidies the path. It sends `DELETE /servers/ID/` or `DELETE /servers/ID/tags/`. Routing ignored the last slash.

**Fix.** Such a client's `DELETE` of a path that ends with a slash gets 400, on every route. It sends no such path on purpose. The check for `c#` now also knows of `/c` and `./c`, and covers extra specs.

**Cost.** Such a name can be removed only by replacing all of them. Other clients keep their last slash, and get no such check. A name such as `../../ID` still becomes exactly the request that deletes that resource, before it leaves the client.

**Test.** `test_a_tag_that_its_client_drops_from_the_path_removes_nothing_else` and the next in `tests/api/compute/test_odd_labels.py`.
