# One outlet that a host's routers share

**Decision.** Each real host takes one address of its site's network when it first asks for its filters. A router that can get no outlet of its own sends from that,
through a second namespace that translates again.

**Result.** A guest has a way out on a full network, also if it gets its router late, loses its floating address or is evacuated. Real packets of two projects
with one address and port each got only their own replies (`tests/agent/guard/test_shared_outlet.py`). It costs a site one address for each real host.

## The problem

A launch can be refused when no address is left for its router. [Three other changes cannot](../bugs/full-site-network-silently-cuts-a-guest-off.md), and left a guest cut off.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Claim an outlet for every guest on a tenant's network | It refuses launches that need none, and does nothing for an evacuation. |
| Send from the host's own address | Tunnels and operators' machines trust that address. |
| Give each router the one address with a range of ports, and sort replies in the bridge | Fragments, ICMP errors and protocols without ports would reach the wrong project's router. |
| **Translate twice** | Chosen. The second namespace is an ordinary router with no legs, so the firewall, the restore and the guard's restart needed almost nothing new. |

The shared address is on no port, so it is a member of no group. A router leaves it as soon as an address is free, which ends the connections that it has.
A launch is still refused if it needs a new outlet and none is free, as the shared one is meant as a last resort.

A host that joins a site whose network is already full has no shared outlet until an address is freed. It gets the first, and `skerry doctor` names its cut-off guests meanwhile.
