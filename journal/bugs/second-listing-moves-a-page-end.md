# A walk by id markers skipped servers once a marker's old place was lost

*The remembered places are superseded by [markers with no state](markers-with-no-state.md).*

**Found by** a model, testing the fixes to listings on real nodes.

**How it showed.** A page sorted by name or by `updated_at` ended with a server that then changed. The same user listed in that order again,
and that listing ended with it too. The first walk then got an empty page, and missed six of nine servers. So did a walk that went on at another site, or after all of its site's nodes had restarted.

**Cause.** A site kept one place for each user, order and server: the latest. With none, it took the server's present place for the one that was listed.

**Fix.** An id stands for every place at which it may have been listed. If a row lies between the earliest and the latest of them, the request gets 400 and is told to follow the link.

| The site knows of | The places |
|---|---|
| Pages that had that server | Each place in the 15 minutes up to the latest of those pages, and its present place if that is earlier |
| Among those, a place within a page, which it has left | As with no page, since only a digest is kept |
| No page | Wherever it can have stood: anywhere in `vm_state` or `host`, in name if it was ever renamed, and in `updated_at` back to its creation |

| option | why not |
|---|---|
| Go on from the earliest place | A walk that meets the server twice repeats its pages without end. |
| Keep every place for good | A walk by ids would be refused for as long as the site remembered any other. |
| Close a place when a request goes on from it | Tried, with the bugs below. |
| Know only the ends of pages | Tried. A client that goes on from a row within a page got 400 though nothing had changed, which failed `test_each_key_sorts_by_its_field_and_each_row_is_a_marker`. |
| Keep the places at the server's home | Every sorted page would cross the WAN once more, and a cut would still lose them. |

**Bugs of the first fixes**, which models found on real nodes. Those closed a page's end once a request had gone on from it, and let a later page's end replace what came before.

- After a second listing, an id skipped the rest if it was sent again, if another walk had sent it twice, or if it came from within its page. A request does not say which walk it belongs to, so nothing is closed now.
- A marker that had moved earlier, as an edit does in `updated_at` with the newest first, went on from its new place, and the walk never ended. It now gets 400.
  To go on from the known place would skip rows if another site had listed it since.
- With a `limit` and no link, openstacksdk sends the last id, and its list ended in 400 beside an earlier one. Such a page now links to a position past every row.
  A link to its own end would never let a client finish that edits what it lists.

**Still open.** It takes both a lost place and a second listing. The place is lost at another site, by a restart of every node, by a pause of 15 minutes, or once the site has given 131,072 more rows in such orders. If that user has since been given the changed server there,
the site sees just what it sees of a walk that began with that listing, and has to answer that. The id is all that the request carries.
A site with no page also trusts that `updated_at` has not gone back with a clock.

**Cost.** An id that was answered before can get 400: at a site that did not list it, if that user was given the server in another place within 15 minutes, even by a walk that has ended, and after a page from a node of 0.5.0.
novaclient with `--limit -1` pages only by ids, so its second sorted list after a change gets 400 with no fault, where 0.5.0 was right (4 of 4, by a model on real processes). It has to use the default order.
The default order and `next` links are not affected. A list with a `limit` in an order in which rows move takes one more request. A sorted page sends each node of its site 8 bytes for each row, of which a node keeps 1 MiB.

**Tests.** `tests/listing/test_moved_markers.py`. The two of markers and walks in `tests/listing/test_open_bugs.py` are expected to fail.
