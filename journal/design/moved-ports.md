# A launch pulls its port, and moved ports are rows at the region

**Decision.** A far port is only promised to a launch. The site that accepts the launch then fetches the port, as it would [a late address](late-addresses.md).
The region notes each move in a table, with one row for each site that has had the port. No move changes the plan or the directory.

**Result.** In a simulated fleet, a launch that moves its port is accepted in 104 ms at the median, where it took 1,154. It is ACTIVE after 621 ms, where it took 1,164.
A refused launch moves nothing, and a project may have any number of moved ports. [The figures](tools-cost.md) give each change by itself.

## The problem

[The first design](ports-that-follow.md) moved the port and then launched. That took three or four exchanges in turn, and a 503 in between left the port at the new site.
Each move, and each deletion of a moved port, was a new plan. So every site of the fleet stored a record for it, which at the peak is about 180 a second. A plan held 500 moved ports, and the bench's largest tenant would have about 1,600.

## The order of a move

Only the last was built.

| option | verdict |
|---|---|
| Move first, and let the region push its answer to the new site | One exchange and a round trip. A lost answer still leaves the port elsewhere after a 503. |
| The old site offers the port, and the launch's site takes it in its own exchange | The same, with a smaller window. |
| Move first, and have the new site send an unused port back | It cannot while it is cut, which is when that matters. |
| Accept the launch, and pull the port with no promise | Two launches that race for a port would both get 202. |
| **Promise, accept, pull** | Chosen. The 202 takes one round trip, and only an accepted launch moves a port. |

A promise lapses after 10 s, so a dead endpoint or a cut site holds no port for long. If the launch's site is cut just after its 202, another server may take the port meanwhile, and the first then ends in ERROR, as in Nova.
Reads of a promised port wait as they do for a frozen one, so none shows it as free after the 202. An attachment and a floating address still move the port first, as their answers show it.

## The table

| Question | Answer |
|---|---|
| How does a site hear? | Each exchange brings its rows since the last, in pages. It stores them and its blocks in one transaction, so a port and its address still never part. |
| Who tells the new site to ask? | The old site does, and so does anybody who follows a trail to it. |
| How is a port found while its first site is silent? | The endpoint asks the region. The directory keeps one flag, that the project has ever moved a port. |
| When does a trail go? | At its site's next exchange after the deletion, which is within an hour. |
| What does a restored site do? | It asks each region which of the flagged projects have rows for it. |
| And a region that has lost its deposits? | It takes each port's latest move from the sites' trails. A move whose new site has heard of it and lacks the port was a deletion. So a site that leaves a project keeps one small row with how far it had heard. |
| Beside 0.8.0? | Moves stay in the plan, and launches move their ports first, until the upgrade ends. The project's next exchange empties the plan into the table. |

**One promise is weaker.** The directory was a third witness of a moved port's deletion. Such a port now comes back if its site goes back without an archive, and its region and all its trustees lose their disks, before the port's first site has heard.

## What failed

- We first let the new site hear only when somebody looked for the port. A test then found a port at no site, which a lost region would have made unreachable.
- A list could read a port between its arrival and its attachment, and showed it as free after the 202. It now shows the server that it has come for.
- Keeping the directory's list of sites with moved ports would have logged most moves anyway, since most are between a new pair of sites.
- A repeat of a keyed launch is promised the port too, and then gets its first answer. The endpoint knows that by the reservation's id, and ends the promise.
- A repeat once asked the region if its port had ever moved. A search can now land without moving it, so the port itself is marked.
