# A spare changes places with a dead replica

**Decision.** After a minute of silence, a site's leader promotes any running node that has no vote, and then makes the
dead voter a learner.

**Result.** A site with a spare survives a second death with nobody there. A wrong guess costs nothing, as the replica
that returns is the next spare.

## The problem

Witnesses let a site with one dead machine ride out a reboot, but it still stops at the next death, and the repair of an
edge site can take weeks. Only an operator could change a group's members.

## Options

None of these was measured. They differ in what they need, not in speed.

| option | why not, or why |
|---|---|
| Give the spare the dead replica's name, as `group replace` does | That needs a new certificate, which only the operator's directory can issue. |
| Remove the dead replica for good | A site cannot revoke it, so it would return as an outsider. The wait would also have to be long enough to be sure. |
| Mark spares in the fleet map | It is one more field that every node holds, and says no more than "enrolled, with no vote". |
| Demote first, and then promote | Between the steps the group has two voters, for which the rules of recovery were never checked. |
| **Promote, and then demote** | Chosen. Both are the single steps that the model already covers. |

Between the two steps there are four voters, one of them dead, so the second step follows 50 ms after the first. The
promotion names the pair in the log, so the next leader can finish the job. If the dead replica is back by then, the
spare is the one that is demoted.

Silence in Raft is not death. A replica that is copying a snapshot, or is reached by a detour, also counts as silent
there. So the leader also asks whether the replica's connection has said anything.

Regions use no spares. The sites at which a region's nodes stand are recorded in the fleet map, which a region cannot change by itself.
