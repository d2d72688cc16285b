# Ten faults of the web console

**Found by** a model, trying the console in Chromium as a new user would, on a lab of four sites. Each was seen once.

| | steps | expected | got |
|---|---|---|---|
| 1 | Make the sets `web` (3 a site) and `web-canary` (2). Open `web`, and click a tile that says "3 of 3". | Those three servers | Five, as the link is a search by name. Each leads to a Delete button. |
| 2 | Cut a site, change a set through another, and open the set at the cut site. | A warning that this is the set as last heard | The old counts, "3 of 3, 0.0 s", and no warning, also in the list of sets |
| 3 | Kill a site's agent, wait 35 s, and search for a server there. | The caution that its own page has | A plain ACTIVE, 0.5 s old |
| 4 | Launch with three spaces as the name. | A refusal, or a link | A link of no size, so no click reaches its Delete |
| 5 | Search, open the launch form and log out. Log in as another user, and go Back. | Nothing of the first user's | Their search text, and their project's name in the address |
| 6 | As an admin, open a tenant's server and press Delete. | The owner, on the page or in the question | Only the admin's own project, in the header |
| 7 | Press Launch, leave before the answer, and reopen the form after it. Or lose the answer, find the server, delete it, and reopen the form. | An empty form | "It is not known whether…", and Try again leads to an empty page. |
| 8 | Use the console in a cut. | The form's own words; a mark on a cut site | Errors about a "zone", a "key" and `availability_zone`; the cut site offered as "156 ms away" |
| 9 | Search for names as they appear: two spaces, a combining accent, `İstanbul`. | A match | None |
| 10 | Enter a name of 256 characters; open a paused server; have the token revoked on the launch form; open a set on a phone. | A plain message; a hint; the typed text kept; a whole title | A decoder's message; two disabled buttons; an empty form; "we / b" |

## Causes and fixes

| | cause | fix |
|---|---|---|
| 1 | Any server may have any name. | The page takes the members' ids from the set. |
| 2 | The console read no header. | It warns when `Skerry-Unavailable-Regions` is there. |
| 3 | Only the server's page read `host_status`. | The list uses the same test. |
| 4 | A link was only its text. | Any link with nothing visible says "(blank name)". |
| 5 | Logging out cleared only the history's present entry. | Each entry is marked with its user, and loses its address when another comes to it. The browser's own list of visited pages is beyond a page's reach. |
| 6 | The project was not shown. | The page and the question name it. |
| 7 | A form that had been left ignored its answer, and a 404 counted only after the server had been seen. | The answer settles the launch, and a refusal is kept for the next form. Deleting a server of that user, name, image and site, made since the launch, settles it too. A repeat whose server is gone says so. |
| 8 | The API's messages were shown as they came, and round trips are from the fleet map. | The console rewords those phrases, and reads the zones' availability every 5 s. |
| 9 | The pattern was the typed text. | It admits any run of spaces, both Unicode forms of a letter, and every Turkish i (`matching.js`). |
| 10 | Each was left out. | The form checks the length, the page names the command that ends the status, the form outlasts its login, and titles wrap. |

**Cost.** An open launch form makes one more read every 5 s. A tile's page reads all of the project's servers at that site.

**Tests.** `tests/monitoring/test_console_slips.py`, in Chromium on real processes.
