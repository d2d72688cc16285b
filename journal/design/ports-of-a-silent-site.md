# A site's own region stands in for it in lists of ports

**Decision.** A site's leader tells its own region its lasting ports, its floating addresses and its trails. A list takes a silent site's rows from there, and the ports that go with their servers from the listing index.
It shows them as `UNKNOWN`. Nothing is ever said to be absent on that word.

**Result.** On real processes, with a hub of one killed just after a new port's answer, four lists in turn had that port and took 150 to 210 ms. They were 503 before. A plain launch costs nothing more.

## The problem

A list read every site that might store one of the project's ports, and was refused if any was silent. Among thousands of hubs, one always is.

## Options

Only the last two were built.

| option | verdict |
|---|---|
| Only the index, whose servers have copies of their ports | It would hide free ports and unbound addresses, which no server has. |
| Those too as rows of the index | One watermark would cover all. But every count, poll, grave and shelf of the index is of servers. |
| The parent's replica of a hub | It is exact, but only hubs of one or two have one. |
| The project's region, with each exchange | A site has many projects' regions, so almost nothing would share a commit. |
| Every stored port at the site's own region, each second | A simulated fleet of six sites made 0.14 more commits at regions for each launch. Half of the rows were in the index already. |
| **Lasting ports at the site's own region, every 3 s** | Chosen. Attached ones are told too, or a port that had just been detached would be in neither place. |

## What keeps a port from being hidden

| Danger | Rule |
|---|---|
| The site falls silent just after a new port's answer. | At a hub, that answer waits until the region has the row, for at most 1 s. It took 95 and 164 ms. A large site tells at once what another site's endpoint has made, and its own endpoints never use the copy. We first had that far endpoint wait too, but a floating address must take one round trip. |
| A port has moved to the site, which has yet to tell that. | The trail at its old site names a version, and a copy that has not heard so far is refused. |
| The site answers, and refuses because its rows are in doubt. | The copy is used only if the site also fails the simplest read. |
| A word comes late, or the region has gone back. | Words are numbered in a round, and each leader begins with all rows. A restored region uses no copy until its site has done so again. |
| A leader dies with changes untold, or a word fails. | The next word waits for no others. It once did, and a port could then go untold for 7 s. |
| A client looks for one port. | A read by id, and a search that finds nothing, still get 503. |

A site that the region has never granted a floating address has none, so it is no longer asked for any.

## What is left

A list can lack what a site made while it was cut from its own region, as a list of servers can. It can also lack what a large site made in the last 3 s, or in the last trip to its region if another site's endpoint asked.
Only refusing every such list rules that out, which `complete=true` does. A retired site's rows stay at its region, unused.
