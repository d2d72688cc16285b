# A site chooses a volume's copies, and its hosts follow orders

**Decision.** A volume is a record of one site, with one claim and one order for each host that has a part in it. The orders ride on the agents' feed,
its quota is two more allowances of the kind that ports have, and it has no recovery code. [The internal page](../../docs/internals/volumes.md) has the rules.

## The problem

No stateful service could run. A server's disk was lost with its host, and a Kubernetes claim or a Cluster API machine with a root volume was refused.

## What was chosen, and what was not

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How orders reach hosts | With guests' instructions, behind the archives' gate | A long poll of its own, as filters have. Every idle agent would pay for it, and a guest could start before its volume's order. |
| Who attaches a disk | The volume's order | A step of the server. The CSI driver and OpenTofu attach several volumes at once, and each would get 409 for the one before. |
| Who is the front | The host that was last told to have the guest on | `Server.host`. It changes only when a move is confirmed, long after the guest runs at its target. One rule in `engine.save` serves every step. |
| Quota | The allowances of ports, which learned to ask for an amount | Quota rights. A fourth unit would be in every launch's record and every payment. |
| Searches | The region names the sites, and each is asked | The index. It lags, and a client that finds no volume of a name makes a second. |
| A volume with no zone | It moves while it is only a record | Refusing a server at another site. Cluster API names a zone for its server and none for its root volume. One move only: a refused attachment at a hub of one then stranded it. |
| A fenced host's copy | It stays current until a front misses it, or a third has joined | Dropping it at the fence, which was built first. If a rack had taken both hosts, the site would keep the one that it had not yet found down, and call the other stale though it had every write. |
| Deletion | The record and the quota go at once, and each host's room when it has erased its copy | A status `deleting`. A dead host would hold a tenant's quota. |

A move leaves one small row at each end for good. Without the one at the new site, a late message could bring a deleted volume back as an empty one.
Dropping both would need a third exchange and a bound on a message's age.

## What the checks found

- A move first freed the volume's quota at one site and took it again at the other. In the outside record's first run, another create took it in between, so six volumes stood under a limit of five, and the attachment was refused.
  Charging both sites for a moment would refuse a move at a full quota. So the first site sets the allowance aside, and returns it for the second once the volume is there.
- A host that returned with an old data directory was believed, as only guests' steps dated a directory, and its stale copy then overwrote the good one. A volume's order now dates it too.
- After a restore with no archive, a volume was rightly marked as failed, but an evacuation still gave it a new turn, under which a stale copy was served. Such a volume now gets no orders.
- A launch that put a copy on its guest's host wrote that host's record back as it had read it, and so lost the copy's room. 28 of the first 30 seeds showed it.
- A front whose own copy had been dropped kept the stale file for as long as the guest stayed, as an order to erase also ended a host's other parts. 3 of 30 seeds showed it.
- A list followed each lately moved volume in turn, so a page of 10 volumes took 340 ms. It now follows them together.

## Each call's time

`benchmarks/volume_routes.py --volumes N`, on a lab of three sites with eight fake hosts each, on three cores of a busy machine. Each figure is the median of 20 rounds in ms, with the worst.

| Call | With 10 volumes | With 6,000 |
|---|---|---|
| Launch with no volume | 2.6 (126.9) | 2.1 (101.3) |
| Create | 3.1 (4.4) | 2.8 (4.3) |
| Until available, after create | 7.2 (9.4) | 6.7 (8.0) |
| Show | 0.8 (1.3) | 0.6 (1.8) |
| Search by name | 90.0 (93.3) | 89.7 (90.8) |
| List a page of up to 1,000 | 124.7 (126.0) | 246.6 (257.1) |
| Limits | 90.2 (92.2) | 89.5 (90.4) |
| Attach | 3.8 (5.1) | 3.5 (4.6) |
| Until in-use, after attach | 7.9 (9.9) | 7.6 (10.7) |
| Extend | 2.8 (4.0) | 2.3 (3.5) |
| Until in-use, after extend | 7.0 (9.7) | 6.1 (7.5) |
| Detach | 2.5 (3.0) | 2.3 (2.7) |
| Until available, after detach | 6.7 (7.6) | 6.1 (7.0) |
| Delete | 2.3 (2.8) | 2.0 (2.4) |
| Create with no zone | 3.4 (4.2) | 2.9 (4.5) |
| Attach that at another site | 100.7 (106.5) | 98.5 (100.7) |
| Launch with a new root volume | 4.8 (103.4) | 4.4 (5.4) |

A change costs what a launch does, which is one commit. A search crosses the WAN twice, to the region and then to the sites, and that is all of its time. Each list here also followed the volumes that earlier rounds had moved.
