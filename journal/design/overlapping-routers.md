# A router's subnets win over whatever is outside

An address in one of a router's subnets always means that subnet, and no other address proves membership through a router.

Tenants choose their subnets freely, and sites default to parts of 10.0.0.0/8. Real guests showed that an overlap
[cut guests off](../bugs/wide-subnet-lost-its-router.md) and [let strangers in](../bugs/stranger-passed-for-a-group-member.md).
Only the last option was built. The others were judged by reasoning.

| Option | Outcome |
|---|---|
| Refuse such a subnet. | A network works at every site, and sites are added later. Plans that exist would stay open. |
| Serve both, by marking connections from outside. | A rule for the prefix 10.0.0.0/16 would admit other projects. |
| Drop every member's address at the router's outside link. | A pair of 0.0.0.0/0, as a VPN server has, would cut the whole router off. |
| Route outwards only what no subnet covers. | The reverse-path check then refuses ARP from the site's gateway, so nothing comes back from anywhere. |
| Keep outside routes in a later table, and check sources in the firewall. | Chosen. |

Three addresses need care, as a tenant may use each of them too.

- **The site's gateway** asks for the router by ARP. So the outside link has no reverse-path check, and the firewall checks IP packets instead.
- **The same address as the router's own, on a subnet.** Linux adds no route by way of a local address, but keeps one that it has. So that subnet's
  address is set after the route.
- **An outlet or floating address** is local only in the later table. A routing rule sends ARP there first, and a mark on every IP packet keeps those out of that rule.

Two wrong guesses showed in the guard's tests. Marking only packets from outside stopped all outbound traffic, because a subnet's reverse-path check
looks up a route as if from the outside link. It needs the mark too, and `src_valid_mark`. And a guest whose address is the outlet's is not translated, so
its replies had no NAT status and were dropped.
