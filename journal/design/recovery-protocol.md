# One protocol for a group that has gone back

**Decision.** A restore, or a loss that is accepted or shown, begins an *epoch*. For each resource the leader asks every holder for its
share and stores whom it still awaits, in one `Recovery` row (`recovery/`). The resource refuses until that row names nobody. It
supplies only who must answer, how to collect and how to merge. `skerry doctor` prints those rows.

**Result.** A site's servers, affinity members and directory, and a region's key claims, pins and outlines, share one loop of about 60 lines.
Each had its own loop and its own record for "done", and only one of them stored whom it awaited.

## The problem

0.6.0 had six such conversations, each written for one bug. They differed in ways that nobody had chosen. Pins asked every site
again after each election, while key claims remembered. An operator whose launches got 503 was told to run the doctor, which
named silent sites but not what waited for them.

## What differs between resources, and stayed a parameter

| Parameter | Why |
|---|---|
| `holders`, read afresh in each round | A site may be retired, or a host fenced, while it is awaited. |
| No `collect` | Hosts are never called. They attach, and `holders` stops naming them. |
| `quiet_s` | A launch may still be acting on a pin or a claim that its region has forgotten. |
| `after` | A site's hosts may bring back affinity members, so the regions are asked about members only then. |

## Options

- **One transaction for a page of items.** It is fewer commits, but `key_life.py` knows a row by its revision, so each item has its own. They share syncs anyway.
- **Converting 0.6.0's marks before a new leader serves.** This was built first, and is wrong for reads. In an upgrade a new follower runs under an old
  leader, would find no row, and would refuse every token at a site that was restored a year ago. So a missing row falls back on the old mark (`recovery/upgrade.py`).
- **Naming the site's own region as a holder of members until the hosts are heard,** in place of `after`. It worked, but the list then blamed a region that had been asked nothing.

## Doubt counts as loss

After a blackout a site cannot tell whether its disks went back. 0.6.0 went on once its silent hosts were found down, even with no region in reach, and could then
give out a forgotten guest's address and quota. Now it launches and resizes nothing until each such host is heard or fenced, or its region has answered.
Other steps go on, as a host that is heard would have shown any loss that touched it.

A site's vouch is not taken for a loss, as a region's is. That would drop its quota rights and tokens in the middle of a cut.

## A login needs its own records' homes

A restored site has its backup's directory, so in a cut it logged in a user whose deletion it had once known. It now refuses a login until it has caught up with
the homes of that user and project. Waiting for every region, as its old tokens do, would let one dead region stop all logins there.

Two other ways were weighed and not built. Hosts could keep the directory's position, but it has nearly always moved since a backup, so that would refuse
the same logins. The restore command could carry the directory, but an operator who reaches both a site and a region has no cut.
The user named `admin` is let in, or nobody could use such a site's API at all.
