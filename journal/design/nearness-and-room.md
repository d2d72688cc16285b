# Nearness and kept room

**Decision.** A survey of room, and a launch near a site, use the canvass that a launch with no site already had. A reserve keeps room by
taking it out of hosts' capacity.

## The problem

A tenant could not see where a flavor fitted, or say how far a server might go. And a reserve kept only quota: once a second tenant
had filled a site, the first could not launch there inside its own reserve.

## Where a flavor fits

Sites could send their free room to the index all the time. But what fits depends on the flavor, the aggregates and each host's gaps,
and every site would pay whether or not anybody asked. The canvass asks on demand, shares equal questions, and is paced, so it was reused.
A survey differs from a search only in that a region waits for all its sites, and a site counts all that fit. The price is that a cut site
delays a survey that lists it by 2 s.

A launch near another site asks before it sends, which costs one more round trip. Sending first would end in 504 whenever that site is cut,
and a launch may not move on after that. A keyed launch's first attempt is always at its entry site, so it withdraws that attempt, as a
member of an affinity group does.

Round trips come from the operator's positions. A node has measured only its own links, and a tenant asks about two other sites.

## Keeping room

Only the last option was built.

| Option | Why not |
|---|---|
| Each claim checks that enough room is left for every reserve. | Every launch at the site would count every host. Resizes, moves and rehearsed launches would each need the rule. |
| A placeholder server with a claim. | Agents, listings, drains and restores would each have to know to skip it. |
| An empty place lowers one host's capacity. | Chosen. Every way of claiming room already respects capacity. |

At first the project's launch opened its places, launched as usual, and placed the rest again, and a delete took the room back. Every other way
of taking or freeing room forgot the reserve, which caused five bugs. Now the scheduler sees a first boot's kept room, `places.take` gives
a place up as it is claimed, and `places.follow` sees every later change of a server in its own transaction. For a project with no such
reserve, each is one look-up that finds nothing.

## Figures

These are from a lab of 100 sites with 1% loss, with eight calls of each kind between random sites. The machine's 32 cores were shared
with other work, at a load average of about 150.

| Call | Least, ms | Most, ms |
|---|---|---|
| A survey of all 100 sites | 177 | 244 |
| A survey of five | 35 | 145 |
| A launch near a site | 64 | 449 |
| Setting a reserve with room | 1,042 | 1,374 |
