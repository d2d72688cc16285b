# Removing an odd tag deletes a server

**Found by** a model, testing [the fix for `c#`](metadata-key-cannot-be-removed.md) with the stock command on real processes.

**How it showed.** `openstack server unset --property .. web`, or `--tag ..`, deleted the server and exited with 0. An image went the same way. Removing the tag `#x` removed every tag. Removing the key `/c` or `./c` removed `c`, and a flavor's extra specs had no check at all.

**Cause.** A stock client puts the name into the path unescaped, and then tidies the path. It sends `DELETE /servers/ID/` or `DELETE /servers/ID/tags/`. Routing ignored the last slash.

**Fix.** Such a client's `DELETE` of a path that ends with a slash gets 400, on every route. It sends no such path on purpose. The check for `c#` now also knows of `/c` and `./c`, and covers extra specs.

**Cost.** Such a name can be removed only by replacing all of them. Other clients keep their last slash, and get no such check.

**Names such as `../../ID`.** Their removal becomes exactly the request that deletes that resource, before it leaves the client. So a member could plant one, and wait for an admin's tool to tidy it away.
No such name is newly stored (`models/labels.py`): not as a server's or a set's metadata key, an extra spec, an image's tag or property, or a network resource's tag. Servers' and projects' tags never could hold a slash.
The cost is a 400 for a key that begins with `../`, which 0.7.0 took and Nova never has.

**Names from older releases** stayed in 0.8.0. Now each new leader gives them underscores for slashes (`upgrades/labels.py`), and logs them. Percent-escapes would not do, as a client undoes those of dots. A finding of the doctor was rejected, since nothing would ever end it.
A set's template keeps its keys, or the upgrade would replace its servers and lose their disks. The check of a launch's keys also came before its idempotency key, and so refused the repeat of a launch that 0.7.0 had taken. It now comes after.

**What is left.** A client still sends that request for a name that is only typed. Take a user who removes the tag `../../ID` of any server, and one who deletes the server ID.
A second model recorded openstacksdk 4.27.0: `remove_tag_from_server` and `delete_server` send the same requests, headers included. The removal of a key differs only in naming no microversion,
which makes it the same as `compute.delete("/servers/ID")`. So a node that refused either would refuse a deletion that was meant.
Refusing a deletion while any label names it was rejected. It would need every site's labels, and would let one tenant forbid another's deletions.

**Test.** `test_a_tag_that_its_client_drops_from_the_path_removes_nothing_else` and the next in `tests/api/compute/test_odd_labels.py`. Its last two are of names from an older release.
