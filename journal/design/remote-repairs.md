# Repairs with nobody at the site

**Decision.** A node takes a few orders over the operator's own connection, each safe to repeat. None runs a command or
installs code. A restore stops every replica before it restores any.

**Result.** No repair needs a shell at the site. Under load, rotations, a drain and a region's restore failed no call.
An interrupted restore leaves its group stopped until the command is run again.

## The problem

A restore, an upgrade and a new certificate all change files on a machine and may need a new process.
The usual answer is a shell on each machine. At 300 unattended sites that is a second fleet-wide
credential and a second network path, and the lab could not run the same commands as an operator.

## What was chosen

A node takes twelve orders over the connection that the operator already has (`node/care/orders.py`). None
runs a command or installs code, so the wheel still arrives by other means. Each is safe to repeat, so the
operator's side keeps almost no state: a command that stops is run again.

- **A restart is `exec`.** Exiting and letting systemd start it again would not work in the lab or in a
  terminal, and a bad version would leave the node down. The process first runs the installed code with
  `--check`, and refuses the order if that fails. A restart order names the life of the process that it is
  for, or its retry would restart the successor.
- **A restore is staged.** Every replica receives and checks the backup before any commits to it. It takes
  effect at the next start, from a file, so a crash half-way only repeats it. Swapping the store inside a
  running process would have needed every service to drop what it had cached.
- **A replacement keeps the name.** Adding a new member and removing the old one takes two changes of
  membership and an operator who returns after the enrolment. The store already has to be safe against a
  voter with an empty disk, so `replace` only revokes the old certificate and lets recovery do the rest.

## A restore that was staggered

The test that restores a site from its third disk failed once, after many passes. Its logs showed two replicas restored, and the third, still empty, copying
from them. The group served for about a second. Then the third restarted from its own upload, with a later term and revision, since both come from its clock.

We had assumed that orders sent together arrive together. The store's own tests stop every replica before they restore any, so they could not see this.
With one order held back for 8 s, the group never became level again, whether its old disks were kept or lost. A node that restarted between the check and
the order was not restored at all, and the command reported success. `tests/operations/test_staggered_restore.py` failed four times of four.

| option | why not |
|---|---|
| Let the operator choose one term and revision for all | Not enough alone. The late replica is then only an old disk, which recovery handles. But two late ones that still hold the old data can elect each other over the restored one. |
| Put the restore's identity in every message, and ignore other identities | It changes the protocol and the files. An empty replacement must also be able to join, so the rule needs exceptions. |
| Wait longer between the order and the restart | A frozen node outlasts any wait. |
| Stop every replica first, durably, and only then restore | Chosen. To the store, a stopped replica is just cut off. |

The price is that an interrupted restore leaves the group stopped until the command is run again.

We took the first option for a substitute, and left it out. A review then froze or killed a node at its last order, and vouched for the other two, as their status
advises. When the third restored, its own clock again put it ahead, and the group diverged or lost an acknowledged launch in four runs of four. So both are needed, and the command now
chooses the revision. Moving that rule showed a further fault: it took the greater of the clock and the backup's revision plus 2^32. For 68 minutes after a restore the second is greater, so
two restores of a new backup began at the same revision. The clock now decides whenever it is ahead.

## Two wrong copies

Following the manual as a new user showed two silent losses. Restoring a region from an old copy of the operator's directory brought a revoked node back, and had every
new token refused, as whatever the register publishes wins. And a file salvaged from a replica that had been down had the latest time in its name, though it lacked a VM that
the ordinary backup had.

| for an old directory | outcome |
|---|---|
| A warning in the manual | Written first, and no fix. |
| Compare the sum of the groups' versions, which nodes already report | One fresh change can hide a missed one. |
| Adopt the fleet's newer map | A stolen node could then change the map. |
| Check only in a region's restore | `rotate` and `revoke` publish stale groups too. |
| Compare each group's version at three regions and three sites, and refuse | Chosen, and [later made stricter](enrolment.md#an-old-copy-of-the-directory). `--even-if-old` is there so that neither a lost copy nor a lying node can block a revocation. |

For the salvaged file, printing its revision would only have been a warning, and refusing older files at the restore would forbid going back on purpose. So the salvage
itself is refused if any whole backup in its directory holds more. It cannot tell if that backup is elsewhere. None of the options was measured.

## What the checker can and cannot say

A restore from an old backup loses acknowledged writes by design, so no history of one is clean. The tests
under load use the two restores that should lose nothing that tenants see: a region, whose ledgers are
rebuilt from the sites, and a site from its last surviving replica. A separate test restores a site from
an older backup, and checks the forgotten guest's room, address and quota.

The first run under load, on three sites, gave these failed calls:

| repair | no listener | no answer | `503` | `504` |
|---|---|---|---|---|
| Rotate certificates, token keys and the authority | 0 | 0 | 0 | 0 |
| Restore a region | 0 | 0 | 0 | 0 |
| Drain one host and evacuate another | 0 | 0 | 0 | 0 |
| Three replicas to five and back, two killed on the way | 2 | 0 | 0 | 0 |
| Restart all 15 processes | 6 | 7 | 0 | 0 |
| Wipe a site's disks, and restore it | 119 | 105 | 48 | 7 |

The seven unanswered calls of the restart were open at a node when it went. A node has since learned to
drain its API first ([separate-machines.md](separate-machines.md)).

The check before a restart first read only the configuration file, and so called a node with a spoilt
certificate or fleet map fit to start. It now opens them as a start does.
