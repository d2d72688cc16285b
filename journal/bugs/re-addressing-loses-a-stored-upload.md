# Replacing a site's nodes in turn loses an upload that awaits its second site

A model found it on real processes, while testing [the fix for active images](re-addressing-loses-a-lone-sites-images.md).

With the only other site down, four uploads of 256 MiB got 504: "has stored the data, and the image becomes active once a second site has a copy".
The site's three nodes were replaced in turn, each once `group status` showed all as `ok`. When the other site returned, all four images went back to `queued`.
A snapshot waits in the same way, but was not tried. On 0.7.0, which waits for no second site, the same uploads became active at once.

**Cause.** `await_copies` and `files_lacked` in `node/repair/site_copies.py` know only the files of active images. The leader has a `saving` image's file copied only when one copy is left, and nothing waits for that.

**Fix.** The leader has a sealed file copied to every node while its image is `saving`. Each node lists such files in its stock, and both functions count them as they do an active image's.

**Cost.** A replacement also waits for those copies, and is refused if they have no room.

**Tests.** `tests/operations/test_replacing_during_uploads.py`.
