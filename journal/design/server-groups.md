# Letting an affinity group move, and never split

**Decision.** An affinity group's pin has numbered turns, and its site must end a turn before the region moves it. A
fence cannot be lifted while members are left behind.

**Result.** A refused launch no longer pins a group for good, and no fence splits one. An empty group that is pinned to
a cut site gets 503.

## The problem

Two faults were seen on a running lab. A launch that was refused for lack of room left an empty group
pinned to that full site for good. And a hard affinity group ended up on two hosts: fence its host,
launch another member, lift the fence.

The simulator had run the second case all along. Its check excused any group with a member on a host
that had ever been fenced, so the fault was written into the check as if it were the rule.

## The pin

| option | why not, or why |
|---|---|
| Ask for room first, and pin only a site that has it | Room can go between the question and the launch, and a quota refusal still pins the group. |
| Remove the pin after a refused launch | Another launch may be on its way to that site under the same pin. It lands after the group has moved, and the group is on two sites. |
| Let a pin expire | The same race, decided by clocks. |
| Number the pin's turns, and have the site end a turn | Chosen. The site commits that it has no member and will refuse launches of that turn; only then does the region move the pin. |

The last option also frees a group whose members were all deleted, as Nova does, and it removed the search for
room before the first launch. A caller that dies between the two commits leaves an ended turn, which the
next launch finds and finishes. The price is that a group pinned to a cut site gets 503 even when it is
empty, since nobody else can know that it is.

A first draft also kept the group at a site while an idempotency key there had made a member. That was
not needed: the entry site records where it sent such a key, and asks there first.

## A restored site

"A member here proves the pin" is false after a restore. The backup may hold a member that was deleted
before the group moved on, and the site then launched more beside it. At first this was only written
in the manual and excused in the simulator.

| option | why not, or why |
|---|---|
| Count only members whose guest is found | A member that was deleted on a fenced host still has its guest, and one that the backup caught booting is booted again. |
| Ask the region, and delete the members of a group that has left | After two restores from different backups, such a member may be a real guest with data. A restore destroys nothing. |
| Ask the region, and take those members out of the group | Chosen. Until it has the answers the site starts no affinity member, and its members are no proof to a region that was restored too. |

What is left is the time before the answers come. A site that is restored while it is cut off cannot
know that the group has moved, so it shows its old members as members until then. The simulator allows
only that, and requires that it ends.

## The fence

Placement left out members on fenced hosts, so that a group could follow its first evacuated member.
Counting them for new launches closes the reported case, but not its kind: evacuate one member of two
and lift the fence, and the group is split again. Evacuating the whole group in one call would destroy
the disks of servers that the admin did not name. Refusing to evacuate one member, as Nova does, leaves
no way to rescue the group. So the fence cannot be lifted while members are left behind.

## Deleted groups

A server carries a copy of its group's policy, which went on binding it after the group was deleted.
Nova frees such servers. A group that is missing from a site's copy of the directory may only be late,
so the copy of the policy now says where the group stands in the directory's log. The group counts as
deleted only once the site has settled past that place.
