# Tenants' networks

[A network at many sites](networks-at-many-sites.md) supersedes the rule below that a network has one site.

**Decision.** A project's groups, rules, networks, subnets and routers are one document, its plan, at its region. The directory carries only the names in it, and a
site copies the plans of the projects that it serves. Ports and floating addresses are rows at a site, and an attached port is also a field of its server. Hosts
use a bridge and a VXLAN link for each network, and a namespace for each router. A network has one site.

**Result.** OpenTofu applies a cluster with a network, router, group, ports and a floating address. A launch with a group and a network makes no WAN round trip, which
`tests/waits` checks. [Performance](figures-of-0.8.0.md#the-network-api) has the times. Routing between a network's sites is not built.

## The problem

Real tools make a group, a network or a port before they ask for a server, and got 501. None of them names a site for those.
So the records must be reachable from every site, while a launch must stay one transaction at one site.

## Where the records live

These were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| All in the directory | Feeds and restores would come for nothing. But every site would hold every project's rules: about 100 MB at 50,000 projects of 2 kB. |
| A row for each item, with a feed of its own for each region | A second feed to keep alive at every site, and checks such as "no two subnets of a router overlap" would span rows. |
| One document, and its names in the directory | The directory's feed says when it has changed, so an idle site sends nothing. A project with no record has nothing of its own, so its lists stay local and its launches read nothing more. The cost is one small write at every site for each edit, and that a plan crosses the WAN whole, which bounds it to 512 kB. |

Edits run at the region, and not as a compare-and-swap from the endpoint as the directory's do, because Terraform sends ten rules at once.

## Deleting what a site may use

Only a site knows what it uses, and a launch must not write at the region. So the region marks the item as closing, each joined site shows that it has seen the
mark and has no use, and only then does the item go. The sites are also asked once before the mark. Without that, each of Terraform's retries against a group in use
would close the group to launches for a moment, and write to every site twice.

A site's first launch with a group does not wait for its join, so a deletion can miss it. That server goes to `ERROR`. The test of that race sweeps 30 offsets: a
site that has joined only ever gives "launched and 409" or "refused and 204", and one that has not adds "204 and `ERROR`".

## One site for a network

The design for several sites grants each a block of a subnet, and routes between them. It also needs ports that have no site yet, and far members of groups. Until then a
second site is refused, so the whole subnet is one block, and its site needs no grant.

At first a network kept the site of its first launch for ever. But the site is chosen before the launch is checked, so a launch with a wrong flavor, or at a full site,
ruined the network. Now a network with no hint and no port follows its next launch, by the same closing as a deletion.

## What needed no claim

- A VXLAN id is the project's block of MAC addresses at the site, which restores already recover, and the network's number in its plan. That limits a project to 255 networks.
- A floating address is an address of the site's own network, so an operator sets up nothing.
- A port comes back with its server's keepsake. A guest that a restore finds without one is given no port, so its host passes none of its frames.

## Routers

| Option for the way out | Why not, or why |
|---|---|
| One host translates for a whole router, as in Neutron | It has one outside address, as four of Tempest's tests expect. But that host's death cuts off every guest of the router until somebody moves it. |
| Each host's copy has an outside address | It takes at most one address for each server, as a plain launch does. Chosen. |

A namespace is held by the guard's descriptor, and not by a mount, so nothing is left behind. Routers therefore stop while the guard is down. They need `CAP_SYS_ADMIN`.

Two guesses were wrong. Announcing a moved guest on the uplink was not enough, as the host's own bridge had learned the old place too. And a router's port that showed `DOWN`
while its router was down made Tempest wait for five minutes, so it is always `ACTIVE`.

## Large rule sets

At first every change replaced both of a host's tables. With one group of 1,000 rules that name a remote group, `nft` took 0.4 s on a busy machine. Three such projects took 1.2 s,
and ten took 4.6 s, where the guard gave up at 8 s. Writing single ports without braces gained nothing (4.3 s). Merging rules into sets was not built, as rules that
differ in both prefix and port do not merge. Now a group's chains are named by a hash of its name, and the guard loads only the chains and sets that differ.

## Lists of ports

A port with no server is in no index, so a list asks each site that holds the project's, after asking the region which those are. That is two round trips where a listing of
servers takes one, and a silent site makes it 503. Putting such ports in the index would mend both.

openstacksdk's `list_servers()` asks for each server's ports and floating addresses in turn. Answering every such call from a cache would show a client old ports just after
it changed them elsewhere. So only a token that has asked for eight servers in a listing's order gets the next from one page of the index.

What is left is the client's. For 10,000 servers, one run on a crowded machine took 129.6 s. The client computed for 105.6 s, waited 16.2 s for a core, and waited 7.8 s for its 20,016 answers, which is 0.4 ms each.
It makes the two calls for each server unless the cloud has no floating addresses, so no true answer spares them. With `floating_ip_source: none`, it took 35.9 s, and waited 1.0 s for Skerry.

Each site sends a whole page, and at first the endpoint built all of their rows before it asked the index. These are medians of 11 calls in milliseconds, for 10,000 servers at four sites.
The three versions took turns on one lab, three times.

| Version | A page of 100 | A page of 1,000 | Gain by itself, for 1,000 |
|---|---|---|---|
| At first | 168, 175, 178 | 397, 411, 397 | |
| Building only one page of the merged rows | 146, 169, 138 | 332, 345, 275 | 65 |
| Also reading the index while the sites answer | 136, 135, 136 | 211, 245, 235 | 97 |

The round trips to the region and the sites take 60 to 90 ms of that, depending on where the region's leader is. A list that shows each row's age still reads the index last,
as its rows would otherwise grow older than they say while a silent site is awaited.

## The cost of a launch on a network

With a plain launch at 4.5 and 5.0 ms, one with a group and a network took 24% and 20% longer. Later runs on a busier machine had plain launches of 10 to 12 ms, and gave 6% to 17%.
Sixteen clients at one site launched 1,057 and 963 plain servers a second, and in turn with those 941 and 991 on a network. The clients shared four cores with the whole lab.
