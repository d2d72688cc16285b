# A down host's server showed its power

**Symptom.** An outside check, in which hosts died and were fenced, evacuated and drained under load, once saw a server show its power
while its host was silent. Its record is lost, so we do not know which of the causes below it met.

**Causes.** A chore of the leader marked a down host's servers every 5 s, and a flag on the host said that this was done. Each of these was reproduced in the simulator.

| Path | How long the answer was wrong |
|---|---|
| A fence, the end of a fence or a refused agent takes a host down between two rounds of the chore. | Up to 5 s |
| A move ends on a host that is already down, as when a fence ends a revert, or the new host loses its copy. | Until the host returned |
| The host's servers take over 2 MiB. The first batch set the flag, so no second batch ran. | Until the host returned |

The listings' and the workers' cached renderings are looked up by the row's own bytes, so they were not at fault.

**Fix.** A server is marked exactly while its host is down. Saving a server takes the mark from its host, and a transaction that takes a host up
or down marks its servers. If they do not all fit, it stores an `UnmarkedHost`, which wakes the leader to mark the rest. A new leader also looks
at every down host once, which mends what older versions stored. The `fleet` scenario checks the rule at every commit, and `guests` and `hosts` after every turn.

We did not look the host up at each read, as an index has no host records and no poll would see the change. We did not watch the host records either, as every launch writes one.

**What remains.** A new leader counts a host's silence from its own start, as the agent must first find it. The manual said 15 to 20 s without that exception, and now names it.
With the leader killed 14 s after the agent, the servers were marked between 28 and 31 s. A stored count would shorten that, but could take a live host down
because of an election, and a site may switch a down host off. It was not built.
