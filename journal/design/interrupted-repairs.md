# Repairs that are interrupted

**Decision.** Repairs are tested by freezing a command after each of its steps, and then killing it or a node. One lock
keeps rotations and restores apart.

**Result.** With one command at a time, no acknowledged write was lost and no limit exceeded. Ten faults in the commands
were found and fixed, and three more by overlapping them.

The chaos run injects faults, and the repair tests run repairs. This check, at commit `33c1959`, did both at once. It left
out `group restore`.

## Method

A fault at a random time seldom falls between two steps of a command that takes a second. So the command ran in a wrapper
that froze it after a chosen step: the first reply to each kind of call, a commit to the register, or a file's rename.
Then the command was killed, or a node was killed for 1 s or paused for 3 s. A command that failed was run again, and its
end state was checked. Each step was tried once, in labs of three sites (ten for `site retire`).

| command | faults | under the recorded load |
|---|---|---|
| `group vouch`, of three replicas and of five | the command; a survivor | yes |
| `group replace`, at a site and a region | the command; a peer; the old machine wakes beside a peer that missed its revocation | yes |
| `group add`, `promote`, `remove` | the command. For the last two also the leader, and a follower or the newcomer, whose disk was also wiped. | yes |
| `group backup`, `hand-over` | the command; the leader; a follower | yes |
| `host drain`, `evacuate` | the command; the leader; the agent; a fence in the middle of a drain | yes |
| `restart` | the command; a follower | yes |
| `rotate certificates` | the command; a site's leader; a region's | yes |
| `rotate authority` | the command; a site's leader | the leader's faults |
| `revoke` | the command; a site's leader; a region's | yes |
| `rotate token-keys`, `site retire`, `host remove` | the command. For the first two also a leader. | no |

## What it found

No acknowledged write was lost, no limit was exceeded, and every history was linearizable. Each backup held the write that
was acknowledged just before it. The faults were in the commands:

| finding | its cause, in that commit |
|---|---|
| `host remove`, from an old copy of the operator's directory, made a revoked node's token good again. | It published the map without the check for an old copy. |
| `rotate authority`, killed between two renames, could not be run again, and left the operator with a certificate that no node accepted. | The new key was in place with the old certificate. The next run signed the operator's certificate with that pair before it finished the move. |
| `group remove` and `group add`, killed after their commit, refused to run again. A removed node's tokens stayed good until `fleet publish`. | The register already showed the change, so they stopped before publishing it. |
| `host remove`, killed after the host was forgotten, refused to run again. The agent was not revoked, and brought the host back when it restarted. | The host must exist for the command to begin. |
| A node that was down during `rotate token-keys` gave 401 to good tokens as it came back, and a cut site did until it healed. | A node asks about an unknown signer, but not about a known signer's unknown key. |
| The fifth `rotate token-keys` in a token's life voided it, and said that it stayed good. So did the fifth `group replace` and enrolment of one name. | A node keeps four old keys. A rotation that is repeated for one dead node rotates all the others again. |
| `group replace` revoked the only replica that answered, after which `backup --from` could not reach it. | Its guard applies only to a replica that has a leader. |
| `group vouch` asked for `--accept-loss` because of an added replica's empty disk, and then timed out though the site served. | It counts and waits for replicas that do not vote. |
| A repeated `host drain` said that servers stay which were in fact leaving. | It knows only of the moves that it began itself. |
| `group hand-over --to` exited with 0 and named another leader, when the chosen one died or froze just after taking over. | It does not compare the two. |

Two histories failed the check, because the load never logs in again. One met the fifth replacement above. In the other,
`revoke` voided the load's tokens, as it should. Both were clean with at most four replacements of a name, and with an agent
as the revoked machine.

All ten are fixed; [tokens](tokens.md#a-key-that-the-node-has-not-heard-of) has the two that needed a decision. `tests/operations/test_interrupted_repairs.py` keeps the wrapper and most of their scenarios. We had believed that every command
could be run again because every order to a node can. But most of these faults lay between the register and the fleet, where no order is involved.

## Two commands at once

A later review, by a model that wrote none of the code, overlapped commands as well. It also put 60 faults into restores, of regions and sites with three and five replicas.
Five lost writes, all by repeating `--discard-current` after a frozen node had finished the restore by itself, so the message now says to leave that out at first.

| finding | fix |
|---|---|
| Two `rotate certificates` both exited with 0, and the operator then reached none of 11 machines. Each issued certificates below the floor that the other published. Two `rotate token-keys` published a stale key. | One lock on the operator's directory, for rotations and restores. `revoke` does not take it, as nothing may hold that up. |
| A replica that restored late read its voters from a map that had changed. | The voters are stored with the held backup. |
| A restore that was begun by 0.2.0, and whose restart upgraded the nodes, still took each node's clock. | Such a node stays stopped until the new command is run. |

A lock for every command that publishes would have been simpler, but a stalled rotation would then block a revocation. The command could also have rewritten the backup with its
voters before the upload, at the price of a second way to make a snapshot. Neither was built.

Left alone: `vouch` exits with 1 while any replica is stopped for a restore, and a rerun is refused for the seconds in which nodes restart.
