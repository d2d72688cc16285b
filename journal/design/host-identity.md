# A site believes one agent for each host, and only from that host's data directory

**Decision.** A site records a random identity that lives in each host's data directory. It refuses an agent with another
identity, one whose directory is an old or partial copy, and a second agent beside a live one. A refused agent lists nothing,
gets no instruction and stops no guest. Only `skerry host accept-disk` makes the site believe a new disk.

**Result.** On real processes, a host whose disk was mounted late kept its newer copy, and a clone of a host with six servers
changed none of them. Before, the first lost its latest writes on the doctor's advice, and the second ran twelve guests under a
limit of six. A launch gains no round trip and no sync. A host's row gains 32 characters.

## The problem

The site draws conclusions from absence: it sets ERROR, ends a move on the other copy, finishes a delete, and lets a hard reboot
make a blank disk. It knew a host only by its certificate, which lies on another disk than the guests do, and is copied with it.

## Telling the directory

| Option | Verdict |
|---|---|
| Mark the directory at enrolment, and never start without the mark | It misses clones, and hosts that enrolled earlier have no mark. The site also sees only silence, so the doctor cannot name the cause. |
| An identity that the site records | Taken. It says nothing at first sight, which is every host's upgrade, or about a copy. |
| Count the agent's starts | A clone of a running host has the higher count, so this refuses the original. |
| Compare the last revision that the directory was shown with each absent guest's instruction | Taken beside the identity. It covers the first sight and old copies, and the agent already kept that revision. |
| Ask libvirt which domains it has | Taken too. It covers `guests/` as a mount of its own, where the identity is right. |
| Accept a new directory by itself if the host is empty | Not taken. Guests would be launched under the mount point, and vanish at the mount. |

The saved revision is up to 2 s late. So a guest that is really lost in the 2 s before its agent dies passes for an old copy, and
needs `accept-disk`. Making that exact would put a sync before each report.

The identity is read before the guests are, and again after each refusal. Otherwise a disk that is mounted while the agent starts,
or just before an operator accepts it, would lend its identity to an empty list.

## An old copy that has every guest

The first design looked only at absent guests. On real processes, a copy that held a server as it was two moves earlier was believed,
and the next confirmation erased the newer disk for it. Two machines could also take turns unnoticed, and a stopped server ran again.

| Option | Verdict |
|---|---|
| Compare each listed guest's generation with its claim's | A claim also holds instructions that failed or that a fence wrote off, and an awaited one hides the last that was obeyed. |
| Have the site store every revision that an agent has saved | Each such write makes a new revision, so an idle site would never rest. |
| Have it store only the first revision saved after a step | Taken, as `Host.stepped_at`. It rides on the next exchange, and one transaction in each 5 s round writes it for the hosts that took a step. It is never above what the right directory holds, so it refuses no sound host. |

A copy with no step after it is still believed. It differs only by what guests wrote, and no other copy of a disk is newer than it.

A directory can also go from under a running agent. A delete then found no disk, reported success, and left the disk behind. A real
host's agent now reads the identity before each step and every 2 s.

## Telling a clone from a restart

Both are a new process with the right identity. Only the old process's being alive tells them apart. Waiting for its session to
time out would add 15 s to every restart. So the leader first counts the connections with that certificate, which settles a restart at
once. If there are two, it answers the old agent's held request early and waits for two more, for up to 2.5 s. One is not enough, as
it may have been on its way when the agent died.

A refused clone gives its directory a new identity. The site then needs no list of rivals, and a new leader cannot pick the clone.

**What cannot be told.** A copy that has every guest, and starts while the original is silent, is the same to the site as the host
after a reboot. It is believed.

It was wrong to conclude that the original must then be the one refused. That marked the machine with the live disks as the copy, and
the site showed SHUTOFF for a guest that ran. A directory admits one process, so an agent that attached earlier and still lives is the
original. Each agent says when it first attached, and the earlier one takes the host back. If the copy took a step meanwhile, the
original counts as an old copy, and neither is believed until an operator has switched one off.

## Evacuating a working host

`up` is as much as 20 s late, and an operator who has just pulled the plug should not wait for it. A fence and an evacuation
therefore use the same probe. Refusing the fence itself was not taken, as a fence also ends the tasks of a host that hangs.
At first only a host that was up counted as working. With libvirtd paused, an evacuation then ran a real guest twice and erased its
disk. So an agent that is refused, or that reports a trouble, now counts too.
A lab's fake hosts share one agent and cannot be switched off singly, which is why `--give-up-disks` exists.

## No timer

qcow2 has no checksums, so a guest's write and a disk's error leave the same file. Only the tenant can say that the new copy is good.
Every site had the old default of a day in its stored settings, where it cannot be told from a chosen day. It now counts as no timer,
unless it is set again.

## Showing a dead host

Asking the site for `host_status` at each read, as for admins, would add a round trip to every tenant's read, and no poll would see
the change. So the leader writes the mark on each server, once when the host goes down and once when it returns. The status stays as
it is, as in Nova.

## Retiring in two steps

A second command that frees a retired site's rights was considered, and not built. It would be the same operator's word about the
same silence. `skerry revoke --site` already shuts a site out and frees nothing.
