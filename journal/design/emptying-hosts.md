# Emptying a rack, and moving an affinity group

**Decision.** A drain takes a set of hosts, disables them in one transaction, and waits for servers that are busy. An
affinity group's disks all move while its guests are stopped, and the guests start only when every disk has arrived.
The members then never run on two hosts, and turning back loses no write.

## The problem

Four drains that began half a second apart moved servers onto each other's hosts, and then refused to move those again.
Two servers in an affinity group could not leave their host at all, as each was bound to the other.

## Options for a group

| Option | Verdict |
|---|---|
| Lift the rule during a drain, and move the members one by one | One failed move parts the group for good. |
| Move them at once, and revert the others if one fails | A revert gives up what those guests have written on the new host. |
| Let the disks arrive stopped, and wait in VERIFY_RESIZE | A tenant could confirm one member and revert another. |
| Let the disks arrive stopped, and wait in a stage of their own | Chosen. Every member is down for as long as the slowest disk takes. |

Only the last was built. A waiting member keeps its arrival as its instruction, so a fence, a lost disk and a restore end
it as they end any arrival. The group's record lists the members that no transaction has had room for yet, so a group of
any size can move.

## What went wrong

The first version tried another host only if the target's count of failed boots was above zero. The other members'
arrivals had reset that count, so a group with one failed member never tried again. The record now lists the hosts that
failed it.

## Several commands at once

Naming all the hosts in one command avoids second moves. Separate commands must still end with the rack empty. So a move
whose target was disabled while its guest stopped picks another target, and a drain sends a busy server as soon as its
step has ended.

## A group that is left unconfirmed

A fence or a restore can still leave the members in VERIFY_RESIZE, where reverting one split the group. Now no move may
end by giving up the host where the others are for one where they are not. Members that have no choice left decide where
that is, and those on fenced hosts do not count.

Two other rules were not built. If one revert took the whole group back, it would erase what the other guests had
written, though nobody had asked. If the first revert only forbade the others to confirm, the group would run on two hosts
until its tenant finished. The chosen rule's cost is that a whole group goes back only after its new host is fenced.
