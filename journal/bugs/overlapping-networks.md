# Two sites gave out one address

**Decision.** A change of network is refused if it overlaps another site's, unless the operator adds `--allow-overlap`.

**Result.** On five real sites, a second site that asked for the first one's network was refused, and took it with that flag.

**The problem.** Nothing compared sites' networks, and the manual's own way to grow a default network overlaps its neighbours.

| option | verdict |
|---|---|
| Compare with what the regions have heard | A script that sets many sites at once passes every check, as no region has heard yet. |
| Decide at one home | It would be a central service. |
| Store the wanted network at the site, and then read every other site | Chosen. Of two changes that race, at least one sees the other, and both may be refused. |

A silent site is taken to have the network that its region last heard of, so one cut site holds up no change. At first that missed a change which was made
in the moment before the cut, and two simulated sites then took one network. So did a restored region, which vouched for its backup's network.

| option | verdict |
|---|---|
| Refuse while any site is silent | In a large fleet some site always is. |
| Confirm the change once the region has heard of it | A change that got no confirmation would still be in force, and unknown to the region. |
| Tell the region the wanted network before the others are read | Chosen. A change now needs its region, which answers only for the sites that it has heard since its last restore. |

A site that is imported later gets its default network from its number, and an import reaches no site. So the operator's directory notes each
network that was asked for, and an import passes over the numbers whose defaults overlap one. Past 1,024 sites the defaults still repeat.
