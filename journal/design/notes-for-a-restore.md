# One way to hand hosts what a restore will need

**Superseded** by [a site's replay of its archive](replaying.md).

**Decision.** A site's leader owes its hosts a note of each delete, of each launch's key and server's edit, and of each change to a free port, a floating address, an aggregate, a setting, or a host's service, fence or BMC, until an agent says that it has saved it.
`compute/agents/safekeeping.py` keeps that debt. Hosts append all notes to one file, and tell a restored site those that are newer than its backup.

## The problem

Three faults on real processes had one cause. The leader sent a delete once, to a host that might be dead or have a full disk, and sent nothing for free ports. A restore then undid
[deletes](../bugs/restore-undid-a-delete-on-a-down-host.md) and [changes to ports](../bugs/restore-lost-free-ports.md).

## Options

Only the last was built, and none was timed.

| Option | Why not, or why |
|---|---|
| Store free ports at the project's region | A cut site makes ports too, and the region would take a write for each. |
| Give hosts a copy of the ports' tables | A host that was away needs the whole table again, and a missing row does not say that it was deleted. |
| Send every delete to three hosts | Those three files would fill with the whole site's deletes, and reach less far back. |
| Answer a change only once hosts have it | It would close the last window, but a site with no agent in reach could then delete nothing. |
| Owe each note until it is saved | Chosen. An agent's next poll already says that it has had the last news, so the usual delete costs no further message. |

Notes of ports hold the whole row, so their order does not matter. A restored site ignores those that its backup already had. It finds that revision from its projects' counts of ports,
which every creation and deletion writes.

A debt must outlive its leader. A row for each note would double a port's write, and add one to each delete. So the leader stores one revision every 10 s, up to which all are saved,
and the next makes the later notes again from the records. A note that comes twice does no harm.

Keys and edits wait up to half a second, so that a launch wakes no further agent. Hosts take turns at them. At a site of three hosts, a keyed server still leaves four notes on a host's file for each one before, so the file reaches a quarter as far back.

## Costs

The leader decodes each changed port, reads a keyed server's key at its delete, and reads its claims once when it begins to lead. A restored site keeps one small row for each port whose deletion it recalled.
`Deleted`, `Exchange` and `Lapse` have new fields. An agent of 0.7.0 drops keys and ports from its notes.

## What can still be lost

- A change that no agent has had when the site loses its disks.
- What only hosts have that the operator removes unheard.
- Whatever is older than a host's last million notes.
