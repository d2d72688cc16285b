# Tenants' packets cross the WAN in WireGuard

**Decision.** Each guard makes a key, and keeps one WireGuard link. A host's public key travels with each way to one of its ports, so its peers are the hosts that it is tied to, and a revoked host goes with its ways.
The firewall sends the far tunnels' packets into that link, and drops any that would leave or arrive otherwise.

**Result.** A tap on the WAN finds none of a tenant's bytes, and a forged packet from a host's address is dropped (`tests/agent/guard/test_far_tunnels.py`). The cost is large where the kernel lacks WireGuard.

| One TCP stream between two namespaces, three runs in turn | Mbit/s | Ping, ms |
|---|---|---|
| Plain VXLAN, with the kernel's offloads | 9,723; 9,711; 9,520 | 0.2 |
| `wireguard-go` of 2022, on a network with an MTU of 1,390 | 351; 349; 345 | 1.0 to 1.1 |
| The same at 1,450, where each full packet is split | 290; 289; 285 | 0.9 to 1.0 |

The machine was busy with other work. **Its kernel has no WireGuard, so that path has not run.** It differs by one command, which makes the link.

## Choices

| Question | Tried or weighed | Chosen |
|---|---|---|
| How does a packet reach the link? | A routing rule on its port. VXLAN then saw the link's MTU and refused every full packet of an older network, and the guard had to guess the host's own address. | The firewall marks it after VXLAN has routed it. The kernel then splits it inside the link, so the WAN sees no fragment and no network's MTU has to change. |
| Which addresses are used inside? | Ones made from the keys, which nobody else could claim. IPv4 has too few, and IPv6 needs a second VXLAN link beside hosts of 0.8.0. | The same as outside. A way that disagrees with an earlier one about an address's key is dropped. |
| What happens beside a host of 0.8.0? | Refusing plain packets at once would cut tenants off for as long as the hosts' upgrade takes. | A pair goes on as it was until both have keys. A site keeps a host's key until it tells another, so there is no way back. |
| Where does a site keep the key? | In the host's row, which every launch rewrites and nobody can afford to watch. | In a row of its own. A new key reaches the far hosts as a new port does. |
| Who calls first? | Both, with a keep-alive. The two are told half a round trip apart, so their calls would often cross. This was not tried. | Whoever has a packet. If its peer was not ready, the guard adds that peer anew after about a second, where WireGuard waits five. |

## What went wrong

- `wireguard-go` sets its MTU again just after it has gone into the background, which sometimes undid ours. Full packets were then split. The guard now sets it once that process has answered.
- A tester removed the guard's routing rule. Nothing leaked, but nothing passed until the guard restarted. Each order now asks the kernel where a marked packet would go.

## What is left

- A site that has been taken over can claim a host's address with a key of its own, towards a host with which it shares a tenant. If it is first, those two hosts trade nothing until it is revoked. It reads nothing.
- Tunnels inside a site are still plain.
