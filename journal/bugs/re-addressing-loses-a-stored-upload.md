# Replacing a site's nodes in turn loses an upload that awaits its second site

**Open.** A model found it on real processes, while testing [the fix for active images](re-addressing-loses-a-lone-sites-images.md).

With the only other site down, four uploads of 256 MiB got 504: "has stored the data, and the image becomes active once a second site has a copy".
The site's three nodes were replaced in turn, each once `group status` showed all as `ok`. When the other site returned, all four images went back to `queued`.
A snapshot waits in the same way, but was not tried. On 0.7.0, which waits for no second site, the same uploads became active at once.

**Cause.** `await_copies` and `files_lacked` in `node/repair/site_copies.py` know only the files of active images. The leader has a `saving` image's file copied only when one copy is left, and nothing waits for that.

**What could mend it.** Nothing was tried. Both could also count the sealed files of uploads at that site, and the leader could have those copied to every node.

**Until then,** replace no node of a site while an image is `saving` there.

**Test.** `test_replacing_nodes_in_turn_keeps_an_upload_that_awaits_its_second_site`, in `tests/operations/test_unfinished_work.py`, is expected to fail.
