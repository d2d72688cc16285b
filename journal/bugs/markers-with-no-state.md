# An id as a marker still skipped rows, whatever a site remembered

**Decision.** A site remembers nothing of its pages. It reads the marker's server at its home, works out every place in which that
server can have stood, and refuses if a row lies between them.

**Result.** The skip is gone, with 103 lines and a message to every node for each sorted page. 39 test cases that were answered now get 400.

**The problem.** A user paged at one site, a server changed, and the same user listed at a second site. That site then took its own
listing for the page that the marker followed. Each repair of the remembered places had left another such case, because the request does not say which page it follows.

| option | verdict |
|---|---|
| Go on from where the server is now, as Nova does | One edit skips rows. |
| Remember more places | It refuses second walks, and still cannot know of other sites' pages. |
| Refuse whenever the server may have passed a row | Chosen. Links and the default order need no server, and are untouched. |

**What the first draft missed.** It read the marker's server from the index, which can be a version behind the page that listed it. A
server that had just been renamed then looked as if it had never moved. The home has the latest version, so it is asked first.

**A clock that goes back.** The bound on `updated_at` took a server's last stamp for its latest. After a site's clocks were set back by a minute, a marker
skipped a row with 200. Stamps that never go back would mend that, but a clock that was once a year ahead would then date that server's deletion a year ahead too.
So a server notes that it was stamped out of order, and as a marker it may then have stood anywhere.

**What is left.** If the home is silent, the index's
last version is used, and the page names that site.
