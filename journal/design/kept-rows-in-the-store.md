# Kept rows in the store

**Decision.** A site's leader keeps its projects' far rows, and when contact ended, in the site's store. A page gets 503 if its endpoint does not know
what the project last had at a silent site, unless the caller sent `freshness=true`. Index nodes save which projects use which sites.

**Result.** At a real cut site, `openstack server list` for a project with 1,500 servers at five sites exits with 1 and says to name a zone. With that zone it
lists the site's 300. A project with 25 servers gets all of them, also after every node of the site has restarted in the cut. An idle leader writes once in 4 minutes.

## The problem

- At a cut site the same command printed 150 of 3,000 servers and exited with 0. Only an empty page was refused, and stock clients read no header.
- Each node kept its own rows, so each had to find out whether its neighbours had known more. That took three modules and a mark on the disk, and a parted
  node that died still took what it had listed with it.
- A project that launched elsewhere and then got a reserve was sent rows from an index that was a second behind. A cut then left those rows current.
- After every index had restarted, one dead site made every project's empty search fail.

## Options

| option | verdict |
|---|---|
| Refuse every empty page at a cut site | It is the least code, but no script could create a server there. |
| Refuse only clients that call themselves openstacksdk | Other clients ignore the header too. |
| Keep one copy in the store, and refuse any page that may lack rows | Chosen. |

## What makes the rows current

The leader's request stands at an index, which reports any change at once. Four rules close the gaps in that.

1. An index sends a project's first rows only once it has every change from before the site came to need them. A new reserve or a restore outdates older rows by its revision.
2. A node that shows a far server which the rows lack marks them as outdated. That covers a leader which has just lost its uplink.
3. While the leader follows no index, it asks every node whether it reaches one. If that goes on for over 5 s, all rows are doubted until it follows again.
   That also refused a list in the first moment of a heal, so a list now waits up to 2 s for the doubt to end.
4. A node with no majority could mark nothing, so it shows no such server.

A stored time is a reading of the leader's monotonic clock, which each node learns to place on its own (`listing/endpoint/moments.py`). The witnesses' time would have been
simpler, but a wall clock could then make an age too small.

## What it costs

`python -m experiments.listing.kept_cost --sites 40 --seed 52`, with and without `--off`. It is simulated, with one run of each, and its store does not replicate.
The column for each node is from [the earlier entry](absence-at-a-cut-site.md), whose idle figure had another seed.

| | no rows kept | each node keeps them | the store keeps them |
|---|---|---|---|
| An idle site's listing traffic, kbit/s | 5.8 | 6.3 | 6.1 |
| The same under the peak's changes | 17.8 | 20.4 | 18.3 |
| The leader's writes a second, idle / at the peak | 0 | 0 | 0.004 / 0.006 |
| Projects kept, and their size | | 95, in 535 kB | 95, in 870 kB |

The size has grown by each server's id and name, which rule 2 reads. A launch at its own site does nothing more. One that is forwarded reads a small record where it
entered, and starts one write there, behind its reply, if the project's rows were current.

## Telling a dead site's projects from the others

An index's saved rows can lack a site's last minutes, so they cannot show that a project had nothing there. Each index node now appends every new pair of a project
and a site to a file, and a project's page waits for that sync, for at most 0.4 s. A restarted index gathers those files from all the others.

- **I first left out the index that stands at the dead site.** An older test then found a name free: the other index had been off for as long as the project had used that site.
- **I then stored that site's projects in its region's store.** But after a blackout with one site dead, that store waits for an operator, which is the very case.
  So the region's other nodes keep such a file too.
- **Rows were first dated only when they changed.** A site that was answered just before the files were gathered stayed blind for 4 minutes. An index now also answers when the sites that it knows change.

## Must kept rows be current to count?

Outdated rows could count as known too, and a busy project could then always list. But the site has been told that those rows lack something, and tools would
create what it lacks. On five real sites, each with three launches a second, one site was cut. There was one run of each release.

| the project last changed elsewhere | 0.6.0: its list / a free name | now |
|---|---|---|
| 30 s or more before the cut | whole / free | whole / free |
| 8 or 15 s before | whole / 503 | 503 / 503 |
| 4 s before | lacked that server, with 200 / 503 | 503 / 503 |
| all the time (five projects) | 200 with 51 to 75 servers / 503 | 503 / 503 |

So a name is found free as often as before. The cost is the second row, whose list happened to be whole.

## What is left

After every index has restarted, a silent site's projects are known only if each index node's file can be read. So a second dead site at which an index node stands, or an
index node with an empty disk, gets every project refused. Both were seen on six real sites. A surviving index cannot tell what the other listed while it was off itself. Each index
node could have its region's other nodes save all its pairs, and not only those of its own site. That has not been tried.

Lists of hosts have no kept rows, so with one of five real sites cut, the list of hypervisors had 48 of 60 hosts elsewhere, and 12 at that site, both with 200. To refuse them would
let any cut site stop every admin's list. Each region could keep its sites' hosts, as it keeps their aggregates. That has not been built, and Nova has no state for a hypervisor
of which nothing is known: `down` would invite tools to evacuate it.

At the peak hardly any project's rows are current, so a cut site then refuses most lists of the whole fleet. Keeping them current would mean following every change, as an index does.
A leader that alone reaches no index hands over. If it cannot, it leaves its site with doubted rows, though a neighbour could pass its requests on.
