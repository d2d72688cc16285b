# API workers

*A status read [no longer waits twice](request-path.md), and a very busy node [posts in shared memory](commons.md).*

**Decision.** A busy node starts workers, each with a copy of the store that it pulls from the replica. A request waits
for one exchange with the node that began after it arrived.

**Result.** A site went from about 550 launches a second, with their reads, to about 1,150. The target of 2,000 was
missed, as the leader's one core is the limit.

## The problem

A site used one core for each replica, however large its machines. A status call costs about 0.09 ms when hot, a launch with its
delete 1.25 ms, and a page over 1 ms, so the fleet's peak needs five to nine cores at the one site that a flash crowd or a failover
picks. Version 0.3.0 held 400 to 740 launches a second of that mix. Only about a third of the work has to be done by a replica.

## Options

A throwaway prototype came first. It met no fault, and answered these questions.

| option | result |
|---|---|
| Workers that ask their replica for each row | It leaves the replica most of a read's cost, and listings and revocation need a feed anyway. |
| Workers that read a shared LMDB file | No faster than a copy, and it needs the feed too. |
| Workers with a copy that the replica feeds | 11,400 to 13,400 reads a core, and 30 µs a read at the replica in place of 130. Chosen. |
| Workers that always run | A quiet site used 25% more CPU, so they run only while a node is busy. |

These were weighed on paper.

| option | why, or why not |
|---|---|
| Push each applied entry to every worker | The replica would queue for a slow worker, and need a bound and a policy for it. A worker pulls instead, and its queue is a place in the log that the replica keeps anyway. |
| Copy the whole state at once for a new worker | That stops the replica for as long as the site is large. The keys are sent a piece at a time while they change, and the log is played over them. The same path serves a worker that is behind a snapshot. |
| Copy only the tables that the API reads | A handler that later read another table would find it empty, and say 404. Following every table is about a sixth of a worker's time. |
| Give each worker the node's certificate | Every peer would see up to seven times the links, under one name. The node makes the calls instead. |
| `SO_REUSEPORT` | The kernel deals connections to a frozen worker too, resets those queued at one that stops, and knows nothing of load. The node accepts them and passes the descriptors. |
| Move open connections by their descriptors | It cannot move TLS. `Connection: close` moves both kinds, and clients already meet it at every restart. |
| Ask the node for a turn for every request | Reads cost the node nearly nothing, and its queue cannot see a worker's full loop. Only writes take its turns. |
| Run logins in workers | They would need the signing key, and each would count wrong passwords alone. |

## One rule gives the same answers

We began with a list of things that could differ between processes: revocations, a deleted flavor, the fleet map, notes of forwarded
writes. Each could have had a mechanism. One rule covers them all: a request waits for one exchange with the node that began after it
arrived. It costs a status call a second wait of about a millisecond, which we chose over a fast path that would have had to check the token twice.

To learn what else differed, we ran the API, compute, quota and monitoring tests, and those of polls and cut sites, with two workers on every node,
each request sent to a random process. Of 1,070, ten failed. Nine count something that each process has for itself, such as log lines
a second or reads of a canvass, or patch the node's own process. In the tenth, a worker's audit entry lacked the name of a user who had been created
a moment before, since it makes the entry at once and a node makes it up to five seconds later. The entry has the user's id.

## What went wrong

- Workers died after ten idle seconds. `self._heard_at += await ...` reads the old value before it waits.
- Workers first used the node's rule for turns, whose marker passes through the leader. With the leader at a full core, they refused a fifth
  of all reads while they used half a core each. Their marker now passes only through their own loop.
- The planted bug that keeps a forwarded write to one worker survived 200 seeds, because simulated tenants seldom listed at the endpoint of their last
  launch. Where there are workers they now do so after every launch, and the second seed catches it.

## What a site then carries

The [figures](figures-of-0.4.0.md#one-site-at-the-fleets-peak) are from a slow machine. Workers doubled what the site can serve, from about 550 launches a second with their reads to
about 1,150, and missed the target of 2,000. On a faster but shared machine, one run at `88bd600` was offered 2,000 and served 1,614, with a profiler attached.

In every run the limit was the leader's one core, while the followers used about half of theirs and the workers had room. The leader's profile is flat. Of its loop's samples at
1,000 launches a second, a third are transactions, a quarter are Raft and applying the log, about a tenth are the pipes to its four workers, and most of the rest is receiving and answering forwarded writes.
It also uses 0.9 of a core at only 600 a second, so much of its cost is for each message and not for each launch.

A node's workers now share one confirmation of reads every 2 ms, which should spare the leader messages. We could not show the gain: the machine was so loaded
that three runs in a row served 1,058 without it, 930 with it, and 1,398 with it and a worker's batches 4 ms apart. One more pair, at 800 a second, had a launch p99 of 416 ms at 2 ms and 137 ms at 4 ms, but
the machine itself ran a fixed loop 65% slower in the first, and the leader was nearly full in both. So the pace stays at 2 ms.
The next things to try are sending a node's forwarded writes as one message, and keeping clients away from the node that leads.
