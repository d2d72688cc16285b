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
| A volume with no zone | It moves once, while it is only a record | Refusing a server at another site. Cluster API names a zone for its server and none for its root volume. |
| Deletion | The record and the quota go at once, and each host's room when it has erased its copy | A status `deleting`. A dead host would hold a tenant's quota. |

A move leaves one small row at each end for good. Without the one at the new site, a late message could bring a deleted volume back as an empty one.
Dropping both would need a third exchange and a bound on a message's age.

## What the checks found

- A move first freed the volume's quota at one site and took it again at the other. In the outside record's first run, another create took it in between, so six volumes stood under a limit of five, and the attachment was refused.
  Charging both sites for a moment would refuse a move at a full quota. So the first site sets the allowance aside, and returns it for the second once the volume is there.
- After a restore with no archive, a volume was rightly marked as failed, but an evacuation still gave it a new turn, under which a stale copy was served. Such a volume now gets no orders.
- A launch that put a copy on its guest's host wrote that host's record back as it had read it, and so lost the copy's room. 28 of the first 30 seeds showed it.
- A front whose own copy had been dropped kept the stale file for as long as the guest stayed, as an order to erase also ended a host's other parts. 3 of 30 seeds showed it.
