# A named site's servers were missing from a listing

*What each node kept and watched here is superseded by [kept rows in the store](../design/kept-rows-in-the-store.md).*

**Found by** the project's own runs at the peak, and by a model that ran Ansible's `server_info` at a cut site.

**How it showed.** The reply names the site in a header, which stock clients do not read, and lacked some of its servers.
`server_info` lists with no filter and picks the name itself, so it found nothing.

| Cause | Fix |
|---|---|
| A node lost the rows that it kept for a cut when it restarted. | It has them from its neighbours or its disk (`listing/leftovers.py`). They count as outdated, so they prove nothing absent. |
| A node that was frozen, or lost its uplink, before its site was cut had older rows than its neighbours. | Unless its own are current, it lists the newest that any node of the site has. |
| An index saved a site only every 5 minutes, however little there was to save. | A site rests in proportion to its size. The most that is written, one site every 1.2 s, is the same. |

**Cost.** A site's node writes up to 50 kB/s while its kept rows change. A restarted node's first listing in a cut waits up to 1.2 s for a silent neighbour,
and any listing from outdated rows up to 0.5 s.

**Still open.** A cut site lists no far server of a project whose rows it does not keep. A server that reached the index within
its last save's interval is missing if its site is cut and every index node restarts. A search by name is refused in both cases, and
`complete=true` refuses any listing that names a site.

| option | why not |
|---|---|
| Refuse every listing without a name while rows are in doubt | Tried. It failed 16 tests. A cut site then refused to list its own servers, and after every index had restarted one cut site stopped the whole fleet's listings. |
| Refuse only Ansible | Recorded from both clients: its `User-Agent` has the same form as that of `openstack server list`. |
| Keep every project's rows at every site that it uses | The WAN cannot carry that at the peak ([the measurement](../design/absence-at-a-cut-site.md)). |
| An index saves each change before it lists it | Every index would sync all of the fleet's writes, and a server that was launched after the last push would still be missing. |

No fix is complete. `server_info` sends `GET /servers/detail` with no query, whether it seeks a server of this site or a far one. Promise 3 needs an answer to the first, so the second gets the same answer.
A site cannot hold what was launched elsewhere in its last moments of contact, nor an index what a site launched in its own, so some listing that names a site must lack a server or be refused.
Refusing is ruled out at the cut site by promise 3, and elsewhere because one cut site must not stop the others.

**Tests.** `tests/listing/test_restarts.py` and `test_last_known.py`. The first two of `tests/listing/test_open_bugs.py` are expected to fail.
