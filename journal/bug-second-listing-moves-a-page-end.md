# A walk by id markers skipped servers once a marker's old place was lost

**Found by** a model, testing the fixes to listings on real nodes.

**How it showed.** A page sorted by name or by `updated_at` ended with a server that then changed. The same user listed in that order again,
and that listing ended with it too. The first walk then got an empty page, and missed six of nine servers. So did a walk that went on at another site, or after all of its site's nodes had restarted.

**Cause.** A site kept one place for each user, order and server: the latest. With none, it took the server's present place for the one that was listed.

**Fix.** An id stands for every place at which it may have been listed. If a row lies between the earliest and the latest of them, the request gets 400 and is told to follow the link.

| The site knows of | The places |
|---|---|
| Pages that ended with that server | Those of the pages that had a link and that no request has gone on from, and its present place if a page has had it there since. With neither, that of the last one |
| Only a page that had it where it is now | That place |
| No page | Wherever it can have stood: anywhere in `vm_state` or `host`, in name if it was ever renamed, and in `updated_at` back to its creation |

| option | why not |
|---|---|
| Go on from the earliest place | A walk that meets the server twice repeats its pages without end. |
| Keep every place for good | The second of two plain walks by `updated_at` is refused whenever its last server has changed. So a page is closed by the request that goes on from it, and gives way to a later one after 15 minutes. |
| Know only the ends of pages | Tried. A client that goes on from a row within a page got 400 though nothing had changed, which failed `test_each_key_sorts_by_its_field_and_each_row_is_a_marker`. |
| Keep the places at the server's home | Every sorted page would cross the WAN once more, and a cut would still lose them. |

**Two bugs of that fix**, which a model found on real nodes:

- A page with no link stayed open, so openstacksdk's next sorted list ended in 400. Its client lacks nothing, so it is no longer opened.
- An old end outranked a later page that had the server in its middle, and a client that went on from there met the same rows without end. Both places now count, so it gets 400 for as long as the old page is open.

A row from within a page also skipped others if it moved and was listed again, as in 0.5.0. A digest now names the server too, and one that was within a page somewhere else in the last 15 minutes counts as having no page.
So a client that goes on from within pages gets 400 for that long after its marker has moved.

**Still open.** It takes both a lost place and a second listing. The place is lost at another site, by a restart of every node, or by a pause of 15 minutes. If that user has since been given the changed server there,
the site sees just what it sees of a walk that began with that listing, and has to answer that. The id is all that the request carries.
A site with no page also trusts that `updated_at` has not gone back with a clock.

**Cost.** An id that was answered before can get 400: at a site that did not list it, beside an unfinished listing of the same user, and after a page from a node of 0.5.0.
The default order and `next` links are not affected. A sorted page sends each node of its site 8 bytes for each row, of which a node keeps 1 MiB.

**Tests.** `tests/listing/test_moved_markers.py`. The last in `tests/listing/test_open_bugs.py` is expected to fail.
