# A console that says only what it knows

**Decision.** The page is changed in place, matching rows by key. A refusal is told only to the viewer that asked, and a
site is as full as its scarcest resource.

**Result.** A refresh no longer loses clicks or focus, and one tab's 401 is no longer shown to everyone as an outage.

Outside checks of 0.3.0 found the console wrong in seven ways. Its browser tests had missed them: they clicked from a
script to get around the redraw, never looked at a tab after a heal, and used hosts whose cores and memory filled alike.

## Refreshing

Each refresh replaced the page, which lost clicks, focus and scroll position. To spare a selection, refreshing stopped
while there was one, and the page went on claiming its old age.

Saving and restoring each kind of state would have added a case for each, and cannot save a click between press and
release. So `redraw.js` now changes the page in place, matching rows by key, and the pause is gone. A library would do
the same, but the console has no build step, and the whole of it is 40 lines. The header counts the time since the last
fetch, which also covers a hidden tab and a node that has stopped answering. The tests now click as a user does.

## One viewer's refusal

Viewers share polls, and a poll carries the token of whoever began it. An admin who logs in at a cut site gets a token
that is good only there, so after the heal that tab's 401s were shown to everyone as an outage.

| Option | Why not, or why |
|---|---|
| Poll with the node's own certificate | A stolen site key could then read every site's reports. |
| A poll for each token | The cost would grow with the number of viewers. |
| Log the tab out on any 401 from afar | This was the login loop: a region's node at the cut site refuses the new token too. |
| Tell a refusal only to the viewer that asked | Chosen. A viewer that waited on it then asks for itself. |

A token that is good only at one site now asks no other site for the overview. `/fleet/v1/login` tells the tab that its
login is local, and that the site is healed once a region's node at another site answers, even with a refusal. The tab
ends a login only on its own node's word.

## Fullness

A site is as full as the scarcest of cores, memory and disk, and only hosts that take new servers count as room.
