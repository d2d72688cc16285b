# An admin's lists of hosts left unreachable sites out

**Decision.** Each site tells its region which hosts it has (`compute/site/rosters.py`). A list shows a silent site's hosts from there, with the
`state` and `status` `UNKNOWN`. If the region cannot say either, the list gets 503, and so does the list of aggregates.

**Result.** With one site cut, the lists of hypervisors, services and resource providers have the same ids as before the cut. Only a header used to say that some were missing.

## What Nova does

[Its guide to down cells](https://docs.openstack.org/api-guide/compute/down_cells.html) says that from microversion 2.69 the list of services has a row for each host of
such a cell, with only `binary`, `host` and the status `UNKNOWN`. It promises nothing for hypervisors.

| Option | Verdict |
|---|---|
| Refuse whenever a site is silent | Among 300 sites, one always is. |
| Nova's rows of three fields | A row with no id cannot be a marker, and Prometheus needs a hypervisor's `host_ip`. |
| Show those hosts as `down` | They probably run, and a script might evacuate them. |
| Each endpoint remembers its last list | A node that has never listed, or has restarted, knows nothing. |
| Every site keeps the whole fleet's hosts | A cut site could then list them too. But 300 sites would each copy 12,000 rows for a rare call. |
| Whole rows from the region | Chosen. Networks and aggregates already go that way. |

Every launch changes a host's record, so a site does not watch those. It tells its region at once of a new host, and of anything else within 30 s.

**Cost.** At a cut site, these lists get 503 unless they name one host or send `partial=true`.
The stock client also looks an aggregate's name up in the list, so at first a cut site's admin could change none by name. That client first tries
the name as an id, which a cut site now answers. A connected site does not, as two sites may use one name. `hypervisor show` reads the whole list
of aggregates, and still fails at a cut site.

**What cannot be fixed.** A host that is enrolled during its site's cut is not listed elsewhere, as other nodes see the same whether or not it exists.
A search that finds nothing therefore still gets 503.

Nor can a cut site give a whole list. In one history nothing changes after the cut. In another, an aggregate or a host is added at another
site. The cut site sees the same in both, so any list that it gives is short in the second. `hypervisor show` needs only the host's own
aggregates, but it sends the same `GET os-aggregates` as `aggregate list`, so it cannot be answered apart.

A cut site could keep and give the *last known* lists, as it does for servers. That is possible, and was not chosen. It would end the promise that
[a named aggregate is never missing from a list](aggregate-made-in-a-cut-not-listed.md), and a list of hosts would be uncertain at every site but one.
Each site would also store every host of the fleet. So the refusal stays, as [a limit](../../docs/guarantees.md#other-limits).

**Tests.** `tests/api/compute/test_hosts_in_a_cut.py`.
