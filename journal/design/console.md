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

## A console that changes things

**Decision.** A launch's idempotency key and choices stay in the tab until its outcome is known, and the form is frozen meanwhile.
The console uses only the public API.

**Result.** In a browser, a double click makes one server. So does a lost answer followed by a reload, a 503 and a second retry.

The console was read-only, so a tenant needed `openstack` for a launch, and that client sends no key.

### Whose key it is

Only the last option was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| A key for each click | A retry after a 504 makes a second server. |
| A hash of the form | A user who wants a second, equal server gets the first one back. |
| A key for each opened form | A reload loses it. A key also belongs to a site, so a retry with another site makes a second server. |
| A key for each launch, stored with its choices before it is sent | Chosen. A retry sends the same body, and giving up is a button of its own. |

The refusal of a repeat says nothing about the attempt before it, so an unknown launch stays unknown until a repeat succeeds.

A server's buttons are outside the part of the page that is redrawn, as a redraw keeps an element's first handler. Its log is read
only on request, because each reading goes to the host and a site serves 64 at once.

### A number that had gone

An unlimited project was reported to show 1,073,741,823 as a quota. That did not recur: its headings say "no limit", and its sites held 9 to
128 idle cores, or 61,000 after 10,000 launches. Those amounts bound what a cut site can launch, so they stay as numbers.

### Figures

These are milliseconds from a change of address, or the form's submission, to the next frame with its content: the median and the worst of five.
Headless Chromium and a lab of six sites, two regions and 20 fake hosts a site shared two cores. They come from one run of a script that was not kept.

| Page | 10 servers | 10,000 servers |
|---|---|---|
| The list's first page | 62, 78 | 106, 108 |
| A search for one of the oldest names | 59, 68 | 215, 244 |
| A server | 46, 68 | 40, 46 |
| The launch form | 48, 55 | 42, 44 |
| A launch at the same site, until its server's page | 65, 83 | 56, 63 |
| A set at six sites | 78, 79 | 74, 122 |
| Quota | 228, 248 | 232, 237 |

A set's page was not tried with more than six sites.
