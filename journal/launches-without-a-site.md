# Launches that name no site

## The problem

Such a launch may have to try several sites, and must make at most one server. Without a key that is easy: move on
only after a definite refusal. With an idempotency key, the client may have several copies of the request in flight
through different nodes, and they must all agree.

## Committing the choice is not enough

The plan was for the entry site to commit its chosen site before forwarding. That leaves a hole once the chosen site
can be full:

1. Copies 1 and 2 both read the route to site B.
2. B has no room for copy 1, so the entry site reroutes to C, where copy 1 launches.
3. A server at B is deleted, and copy 2, which was slow, launches there too.

A refusal says that one copy did nothing. It says nothing about the others.

| Option | Why not |
|---|---|
| Never reroute a keyed launch | one stale summary would give 409 for as long as the key lives |
| B remembers the refusal for the key | B, and in the end every near site, stays closed to the key after room returns |
| Number the attempts | chosen |

B commits "attempts up to n from this entry site are declined", and only then does the entry site commit attempt
n + 1. Attempt 0 is always local, so the usual keyed launch is still one transaction with one more key. Removing either
the declined mark or the shared route makes `tests/compute/test_siting.py` fail.

The price: a key routed to a site that is then cut stays there, and its repeats answer 503 until the heal.

## Summaries on demand

Pushing capacity summaries through the regions would cost every idle site traffic, and make each site's state grow
with the fleet, for a path that runs only when the entry site is full. So a full site asks its six nearest and caches
the answers for 2 s. The first spill pays one extra round trip. The first version waited for every answer, so one cut
neighbour would have added 1.5 s; it now goes on after 250 ms if anyone has room. We did not build the pushed version,
so this choice rests on counting messages and not on a measurement.

## Affinity needs a region

Anti-affinity is strict with no coordination, as hosts at different sites differ. Affinity is not: two first members
launched at two sites would each find an empty group. The group's region therefore pins it to one site. Unpinning an
empty group would need the site to promise that no launch is in flight, and a new group is cheap, so pins are permanent.

## Forgetting keys

An expiry time from the wall clock would drop keys early when the clock steps forward. The leader instead notes a
revision, waits 11 minutes on its monotonic clock, and drops the keys at or below that revision. That is one pass over
the table in each lifetime, with no index entry for each launch.

## The twin at a cut site

Ansible searches for a server by name, and creates it if it finds none. A cut site with no index node lists only its own servers, and the header that
says so is not shown. With no zone in the play, the create then ran at the cut site, and the server existed twice. For two releases the remedy was a warning
in the README. A play with the real client reproduced it.

| option | why not |
|---|---|
| 503 for a search by name that finds nothing there | A play could then create nothing at a cut site, even with its zone. The module also searches for a deleted server's id to see it go. And a search for `web` finds `web-2`, so "nothing" is not enough. |
| 503 for every create with no zone at a cut site | That refuses the plain `openstack server create`, which searches for nothing. |
| Keep every project's names at every site | Each site would take every launch in the fleet. |
| Remember the search, and refuse the create that follows it | Chosen. It refuses only that sequence. |

Only the last was built. Its memory is one node's, so a balancer that sends the search and the create to different nodes defeats it. Nor does it
help the other way round: a server that was launched during the cut is unknown elsewhere. Refusing whenever any site is named would close that, but then one cut site
in 300 would stop such plays everywhere.
