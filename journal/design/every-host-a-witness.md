# Every live host is a witness

**Decision.** A site seats all its live hosts, up to 60. Two store a note, and one more for every twelve seats. A recovery may do without as many as that adds. Only six witnesses poll often.
[The manual](../../docs/internals/store.md#witnesses) has the rules.

**Result.** A site of 40 goes on within a second of losing a node and any 35 hosts, and resumes from a power cut that kills a node and any 3. Idle, it costs its nodes 3% more bytecodes.

## The problem

Six seats were spread by the hosts' names. [A rack that happened to hold five of them stopped the site](../bugs/rack-with-most-witnesses-stops-a-site.md), though most of its hosts ran.

## Quorums

Those that store and those that show must share two, so each host that a recovery may lack is one more that a rack must leave. The chances are computed, for hosts that each die in a power cut with a chance of 2%.

| Of 40 hosts | A rack with a node must leave | A power cut that kills a node needs a vouch |
|---|---|---|
| Six seats, as in 0.8.0 | Two of the six | 11% |
| All sit, and two store | Any 2 | 55% |
| **All sit, and five store** | Any 5 | 0.8% |
| All sit, and a majority stores | Any 21 | Next to never |

Two cases got worse. A site of 40 whose hosts were named in order used to outlive a rack of 36 to 38 of them. And a site of 7 to 11 hosts has no spare, so its chance of a vouch rose from 11% to between 13% and 20%.
Three storing at such a site would have given up racks of 6 and 2.

The model's search with four witnesses, of which three store and three show, is the smallest with a spare. It holds with an emptied disk and a witness that forgets. Larger panels are only in the simulator, in a fifth of the seeds of `resumption`.

## Polls

No node can call a host, so each witness keeps a poll open at every node. These are counts for an idle second of a site with an agent on each of 40 hosts, from `python -m experiments.archives.costs shipped`, with its nodes' share in brackets.

| | bytecodes | messages | wake-ups |
|---|---|---|---|
| Six seats | 254,354 (76,076) | 170.7 (67.0) | 251.2 (36.4) |
| Forty seats, six of them watchful | 266,482 (78,449) | 197.9 (80.5) | 258.3 (36.7) |
| Forty seats, all watchful | 372,036 (140,498) | 259.2 (111.2) | 301.6 (35.9) |

What is left is each link's probe every 5 s, by which a resting host learns that a node has rebooted. A life and a burst cost what they did, and so does a lab, whose one agent for a site offers four hosts.

The six are enough to store any note. So a site cannot lose its quorum without losing one of them, which it notices within 2 s. It then asks everybody, and drops all who are silent.
The death of a resting host alone can go unseen for a minute, in which it uses up a recovery's spare.

Resting hosts could have polled only the leader, as they did with no seat, which costs nothing new. But after a leader's loss of power they would have found the others only some seconds later, and the election needs them. It was not built.
