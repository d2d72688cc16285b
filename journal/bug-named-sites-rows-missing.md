# A named site's servers can be missing from a listing

**Open. Found by** the project's own runs at the peak, and by a model that ran Ansible's `server_info` at a cut site.

**How it shows.** The reply names the site in a header, which stock clients do not read, and lacks some of its servers. That happens at a cut site that keeps no rows of the project, and anywhere for rows that
no running index holds. `server_info` lists with no filter and picks the name itself, so it finds nothing.

**What was considered.**

| option | why not |
|---|---|
| Refuse every listing without a name while rows are in doubt | That request is the same as `openstack server list`, and a cut site must go on listing its own servers. |
| Keep every project's rows at every site that it uses | The WAN cannot carry that at the peak ([the measurement](absence-at-a-cut-site.md)). |
| An index saves each change before it lists it | Every index would sync all of the fleet's writes, to cover only the restart of all of them within seconds of a cut. |

None was built. A search by name is refused in these cases, and `complete=true` refuses any listing that names a site.

**Tests.** The first two of `tests/listing/test_open_bugs.py`.
