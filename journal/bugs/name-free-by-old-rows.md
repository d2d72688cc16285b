# A search found a name free by rows that were not the last

*What each node kept and watched here is superseded by [kept rows in the store](../design/kept-rows-in-the-store.md).*

**Found by** a model, checking a record of clients' requests under faults on real processes.

**How it showed.** `?name=web` gave 200 and no server, long after the same site had listed `web`. Tools then make a twin.

**Cause.** Each process took the moment at which it had lost touch for the moment at which everybody had.

| Case | Fix |
|---|---|
| One node of a site lost its uplink, or was frozen until the site was cut. Its kept rows still counted as current. | A node that has lost contact asks its neighbours when they last heard from an index elsewhere, and remembers that (`listing/contact.py`). A stall ends its contact, and voids any answer that waited in a socket. |
| The same, for a launch in the seconds before the node could notice. | Rows are not current if a neighbour has since been told otherwise of that project. |
| The site's own index node had been frozen or had no uplink, and then the site was cut. | An answer says how long its index has been out of touch. If the site was in touch for longer, the answer proves nothing absent, and the kept rows compete with it. |
| An index node was away while a site launched and was cut, and then the peer that knew better was lost. | A node doubts each copy that is older than its own last absence, until most witnesses know of no later revision (`listing/reach.py`). Meanwhile it proves nothing absent, gives no site rows to keep, and endpoints prefer another. |
| That peer only restarted, and took the older copy in place of its own file. | The later revision wins. |

| option | why not |
|---|---|
| Ask the witnesses about every old copy | With the first region lost, one cut site would stop every script that creates a server. |
| Compare the times at which nodes found their links dead | They differ by seconds in an ordinary cut. So a node's latest possible contact is compared with its neighbours' certain one. |

An index node reports its own site's revision one turn late. Otherwise one cut of that site could leave the witnesses knowing a revision that no peer has.

**Limits.** The witnesses hear of a revision within 5 s. What follows when they or a node's neighbours restart has [its own entry](name-free-after-restarts.md).
A node that refuses a search still lists what it has, so its plain listing can lack a named site's servers.

**Cost.** An index node that was away while some site is cut refuses empty searches until most witnesses answer, and for the whole cut if the later rows are out of reach. Endpoints turn to another node first.
In a cut, a listing waits up to 0.5 s more for a frozen node of its site, and each node asks its neighbours once in 1.2 s.

**Tests.** `tests/listing/test_last_known.py`.
