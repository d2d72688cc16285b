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

**Still open.** A new leader counts a host's silence from its own start, so elections under 15 s apart would put the mark off for ever. The rebuilt outside check
met this on real processes: the leader was killed 14 s into a silence, and power showed until 29.1 s. `test_a_change_of_leader_does_not_put_off_the_marks` is expected to fail.

A stored count of silent rounds would shorten that, but would still lose part of a round and the election. To keep 20 s, every replica must know when each host was last heard.
A new leader must also give live agents time to find it, as a site may switch a down host off. Neither was built.
