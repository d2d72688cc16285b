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

The first fix found a host's servers by its claims. The outside check then deleted a moving server, whose own host erased its copy and freed its claim
while the other host was dead. When its own host went down too, it was not marked. Such a server now has a `HalfDeleted` record, by which it is found.
An index of servers by host would cost every launch, and a scan would cost every host that returns.

We did not look the host up at each read, as an index has no host records and no poll would see the change. We did not watch the host records either, as every launch writes one.

## Elections put the mark off

A new leader counted a host's silence from its own start, so elections under 15 s apart put the mark off for ever. The rebuilt outside check
met this on real processes: the leader was killed 14 s into a silence, and power showed until 29.1 s.

| Option | Verdict |
|---|---|
| Store the count of 5 s rounds. | Not built. Rounds already use all of the 20 s, so nothing is left for an election. |
| Store the time at which the host was last heard. | Not built. A wrong clock, or a minute without a leader, would count against a live host. |
| Have agents speak to every replica. | Not built. It triples the heartbeats, and an agent of 0.6.0 would not do it. |
| Count ticks of 0.5 s, and store the count only while a host is overdue. | Chosen. A host is down after 15 to 15.5 s, which leaves 4.5 s for elections. |

A healthy agent speaks every 2 s, so a host is overdue after 3 s, or once a new leader has not heard it for 1 s. The leader then
stores a `QuietHost` at each tick, in one transaction for all such hosts. That is about 25 writes for a host that dies, and none at a healthy site.

Three rules protect a live host from an inherited count.

- A new leader calls no host down in its first 3.5 s, in which an agent's call to a frozen leader times out. The count runs on meanwhile, and
  at 18.5 s the host is down under any leader, so that very short terms cannot put it off either.
- After a restore, or a reboot of all the site's nodes, the stored count may be one that had ended. A host that has not been heard since gets the whole 15 s under one leader.
- Automatic fencing does not read the count. It still needs 60 s of silence under one leader.

Time without a leader is not counted, as no agent can be heard in it. So a site that has no leader for more than about 4 s of a silence marks the host
after the 20 s. There is less to spare, about 1 s, if the leader is lost before the count is first stored or just as it ends.

## So did reboots, and times without a leader

With every node rebooted at 8, 12 or 14 s, the mark came at 23.7, 27.7 or 29.7 s. A host needs its whole 15 s before it is *down*, but not before its power is *unknown*.
After a break in the site's work, the servers of a host that is not heard within 3.5 s now get the mark, and the host stays up. The simulator's rule is as exact as before, with that case added.
The cost is two writes of each server on a host that boots more slowly than the nodes. `test_nor_does_a_reboot_of_every_node` and `test_nor_does_a_time_without_a_leader` show it.

## And the first moments after a break

For those 3.5 s after a break, a host that had died long before still showed its power.

| Option | Verdict |
|---|---|
| Mark every server as the break ends | Not built. Two writes of each server after each break, and reads can still come before the first. |
| Each replica hides power for 4 s after its own break | Not built. It cannot tell its own restart from its site's. |
| The leader's first entry notes every host as unheard | Not built. A break by full disks can end with no new leader. |
| Each replica asks the leader, and hides power until it is told that all hosts are heard or marked | Built, and dropped. A follower that restarted alone would deny the power of a live host. |
| The same, but its reads wait | Chosen. It stores nothing. |

A leader that has had no break answers at once, so a lone restart costs one call within the site. After the site's own break, reads and listings of its servers wait
until its hosts are heard, which is noticed every 0.5 s. If one is dead they wait about 4 s, and a listing may name the site as unavailable meanwhile.
`tests/compute/test_roll_call.py` shows this.

A replica does not ask before its site has finished the upgrade to 0.8.0, or if its own copy has no guests.

### It held up reads when the site had had no break

A model that tested this found two more costs in the simulator.

- A node that led within 7 s of its own restart took that for a break of its site. If a host had just died, reads waited about 4 s, or got 503.
  Letting such a node keep its predecessor's answer ended that. But very short terms then showed a dead host's power after 20 s, which those false breaks had been hiding.
- While every disk took 4 to 5 s to sync, each commit ended a break. In a minute of that, at a site of eight hosts, 107 reads got 503.

Now any voter that has worked throughout answers for its site, so a node that restarts and leads at once needs no roll call. And the leader does not wait for a host that it has heard in the last 6 s.
That is safe, as the next slow commit ends within 13 s or counts as a stall. Slow disks also [cost the site its leader](slow-disks-left-a-site-leaderless.md), which was an older bug.

Reads still wait if a host is dead while every commit takes over 2 s, until its mark is stored.

## And very short terms

These are no break, but they put the mark off too. These were single runs in the simulator.

| During the silence | Seconds until the mark |
|---|---|
| The leader is killed, frozen or switched off once, at any of several times | At most 18.8 |
| It is killed at 14 and 17 s | 19.6 |
| It is killed at 12, 15 and 18 s | 20.1 |
| It is killed every 3 s, six times | 20.6 |

Power is now hidden at a count of 17 s, though such terms keep the host up until 18.5 s. `test_nor_do_terms_that_are_too_short_to_find_the_leader_in` shows it.

Elections that took over 3 s between them, with none long enough to be a break, still put the mark past 20 s. So a stored count now says when its host was last heard, and power is hidden 18 s after that.
A clock decides only this, and only for a host that is overdue. One that is ahead hides such a host's power early, and one that is behind leaves it to the count. No clock makes a host down.

In 150 simulated runs of random kills, pauses and power cuts of nodes beside a dead host, 24 showed its power after 20 s, for up to 26.2 s. None does now. `test_nor_do_elections_one_after_another` shows it.
