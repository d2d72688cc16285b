# A host keeps each server's record, and a restore adopts it

*What it says of a server that was deleted after the backup is superseded: [hosts now remember deletes](../bugs/restore-undid-deletes.md).*

**Decision.** Whenever a claim is written, the leader sends its host a *keepsake*: the server's row, its idempotency key and its user data. The agent
appends it to a file and never reads it. At a host's first comparison after a restore, the site takes them back (`compute/restores/keepsakes.py`, `compute/restores/adoption.py`).

**Result.** A server that was launched since the backup comes back with its name, key, address and quota. The site's log gains no row and no sync.

| Added to one launch | No key | A key of 36 characters |
|---|---|---|
| The server's row, and so the log and the index | 3 bytes | 40 bytes |
| From the leader to the agent, beside the instruction | 403 bytes | 555 bytes |
| The agent's file, with no sync for the fake driver | 525 bytes | 725 bytes |
| The leader's time to read and encode it | 1.1 µs | 1.9 µs |

The first row is counted from the three new fields. The others were measured once in the simulator, on a server with an address and no metadata, and the time is
the best of five loops. A delete sends one more, without the key.

## The problem

A restored site knew a newer guest only by its size, image and address. So the tenant got 404 for a running server, a repeat of its launch made a second one,
and the operator's only remedy destroyed the disk. A forgotten fence also left an affinity group on two hosts that were both in service.

## Options

| Option | Why not |
|---|---|
| Put the record in `Guest` | A claim stores its guest, so each launch would log the row twice. Guests are also compared for equality in many places. |
| Take the rows from the listing index | It is across the WAN, has no keys or user data, and drops a restored site's newer rows. |
| Send it at each change of the server's row | That is three times for a launch and a delete, and the leader would decode every change. Status and power come from the guest anyway. |
| One file for each guest | It needs no compaction, but a rename for each launch is a journal commit on the disk that a lab's stores sync to. |

An edit changes no claim, so it now writes the claims again as they are. The claim's revision is the keepsake's version, and an attaching host is sent those that differ.
That is also how guests made by 0.6.0 get theirs.

## Which copy wins

The row's own revision cannot say, as a restored site rewrites rows before it has heard every host. So labels go by `edited_at`, and an edit waits for the server's host.
The flavor, image and user data go with the newest guest. Adoption only writes a record with no guest, and the comparison that already existed then follows the guest.

A keepsake is never trusted further than its guest: it must name that guest's id, project and site.

## Deleted servers

- A delete that the host had not finished is in the keepsake, and is ordered again.
- A server that was deleted after the restore is in the site's list of deletions, and a late host does not bring it back.
- One that was deleted after the backup still comes back in ERROR. Hosts could remember their deletions, but nothing tells them how old a backup may be, and a busy
  host deletes thousands of servers a day. A missing guest may also be a lost disk, which must not pass for a delete. So this is a known issue, and no proven limit.

## Fences

A server's row names the last four fenced hosts that it left. If such a host still has the old copy, or members that the group has left behind, it was never
back in service, and is fenced again. That fence is not the operator's word that the host is off, so it frees nothing.

With only that, a group's other members could be neither drained nor moved with their disks, which was worse than before. So they may be migrated from under such a fence.

## What was wrong at first

- The simulator took an adopted server for a second launch, and a name that came back for a second rename. Its checks now tell those apart by id and by `edited_at`.
- A launch in the last 2 s before a power cut was missing from the revision that its agent had saved, so disks that lost it went unnoticed. A keepsake's revision now counts as seen.
- A keepsake named no other server of its key. So a batch's repeat was answered with another id while the first server's host was silent, and for good if that server had been deleted. It now names the first. All the ids would cost a batch the square of its size.
- A repeat whose flavor had been deleted got 400, "Nothing was done", while its server ran on a silent host. Looking a key up now waits as a launch does.
- A tenant could delete a server that was locked since the backup while its host was silent. And an edit of a server that had moved to a silent host overwrote that host's later labels. Making both wait for every host would be simpler, but would stop all deletes for one dead host. So only a server whose guest does not run at its recorded host waits for all.
- An unfinished delete on a host that returned late erased the disk that an evacuation had made since the restore.
- Edits under 0.6.0 have no `edited_at`, and were lost in the tie. The row's revision now breaks it. It cannot if the restored site has already rewritten the row, as it does for a host that is down.
- The file was replaced before its new bytes were synced, so a host's power cut after a delete could empty it. It is now synced first where guests are real.
