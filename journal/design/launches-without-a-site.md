# Launches that name no site

*How a key binds a body, and when it is forgotten, are superseded by [Keys belong to a site](keys-belong-to-a-site.md).
The last section is superseded by [Absence at a cut site](absence-at-a-cut-site.md).*

**Decision.** A keyed launch numbers its attempts, and a site commits that it declined one before the next begins. Room
is found by asking the real schedulers, through the regions, in shared calls.

**Result.** Racing repeats make one server, and 409 means that no site has room. Among 300 simulated sites, the last one
with room was found in 1,056 ms the first time, and 585 the next.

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

## Finding a site with room

Up to 0.3.0 a full site asked its six nearest for their three roomiest hosts, kept the answers for 2 s, and tried at most four sites. That gave 409 in a nearly
empty fleet: to 57 of 69 launches of a flavor tied to one site's aggregate, and to the 29th member of an anti-affinity group with 96 hosts to choose from. It also gave 409
when the one site with room was cut off, or could not check the quota.

It went unseen for three reasons. The docs called the four sites a limit. Both checkers took any 409 as a proper answer. And no load sent a launch that only a few sites could take.
The summary was a second, cruder scheduler, and each rule that the real one gained made it more wrong.

| option | why not |
|---|---|
| Add traits, groups and counts to the summary | It stays a second scheduler, and a kept answer cannot justify a 409. |
| Push summaries through the regions | Idle sites pay for it, and "no room" is stale again. |
| Try the launch at each site in turn | 300 round trips do not fit in 8 s. |
| Each entry node asks every site | One tenant in a full fleet turns each launch into as many reads as there are sites. |
| Ask the real scheduler, through the regions, in shared calls at a fixed pace | Chosen. |

A question is a flavor, a group and a count. A site answers it by planning the launch on a linearizable read. A search asks the six nearest sites, then the nearest region, the next two, and the
rest, and waits at most 250 ms before it widens. A question joins only a call that has not yet started, so every "no" is newer than the launch. A process calls one group at most ten times a second, so a
site's reads are bounded by its neighbours and its region's nodes, whatever the number of launches. Sites whose region says nothing are asked directly, 32 at most.

Simulated, on 300 sites in 15 regions, all full but one:

| case | result |
|---|---|
| A launch that fits its entry site | no call |
| Finding the last site | 1,056 ms the first time, and 585 ms the next |
| One launch in the full fleet | 409 in about 400 ms, for 321 calls |
| 3,000 launches in 1 s, from every site | all 409 within 1.9 s of the first, for 74,963 calls, or 25 each |

The price is one near round trip, and up to 100 ms of pacing, for each launch that leaves its entry site. The kept summaries saved that. We did not run 1,000 sites.

## Affinity needs a region

Anti-affinity is strict with no coordination, as hosts at different sites differ. Affinity is not: two first members
launched at two sites would each find an empty group. The group's region therefore pins it to one site. Unpinning an
empty group would need the site to promise that no launch is in flight, and a new group is cheap, so pins are permanent.

## A key binds one body

Only the home and the entry site knew a key, so a reuse that entered and landed at a third site got 202. A site cannot tell a new key from one that was used a moment ago
elsewhere, so every keyed launch has to ask one agreed place. Carrying keys in the listing index would be cheaper, but is up to 5 s stale. The place is the project's region.

It is dear. On 24 simulated sites in four regions, a local launch takes 2 ms without a key, and with one a median of 156 ms (at most 240). Launches with no key pay nothing.
A cut site must still launch, so a silent region is passed over and told afterwards. In that window a reuse through a third site goes unnoticed.

A note lists the requests that hold the key, and a refusal takes only its own request off. A declined attempt binds no body; it used to, which is how a 409 used a key up.
An order is resolved before it is sent, so a repeat used to get 400 once its flavor or key pair was gone. Now such a refusal first asks the key's home for its first answer.

## Forgetting keys

An expiry time from the wall clock would drop keys early when the clock steps forward. The leader instead notes a
revision, waits 11 minutes on its monotonic clock, and drops the keys at or below that revision. Each repeat writes its key again.

That is not enough in a cut: the home never sees the repeats, and a client that kept repeating for 22 minutes got a second server. No test had a cut of that length.

| option | why not |
|---|---|
| Keep a key as long as its server | A repeat after a delete makes a second server. |
| Keep keys for a day | Memory for every launch, and still a limit on the cut. |
| Forget only when every site answers | A cut between two checks hides a repeat. |
| The same, and entry sites keep reminders of repeats that did not get through | Chosen. |

A group forgets only after two roll calls in a row, 11 minutes apart, in which every site answered and owed it no reminder. The regions call the roll and share the result for 30 s, and
a group with no keys asks nothing. One dead site stops all forgetting until it is retired, so past 250,000 keys a group goes by age alone.

## The twin at a cut site

The remedy below was later [replaced](absence-at-a-cut-site.md).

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
