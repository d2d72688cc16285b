# A removed host took its servers' deletes with it

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** After a backup, one server of a host was deleted. The host was drained of another, and removed. Then the site was restored, with all its remaining hosts up.
The site awaited the removed host. Once that was fenced and evacuated, as the doctor advises, the deleted server was ACTIVE again. `skerry host remove` still refused, for the drained server's former copy.

**Cause.** Only a server's own host keeps its delete, and `host remove` revoked that host without handing its notes on. Nor was the removal done again after a restore.

**Fix.** At a removal, the leader hands three other hosts each delete of that host's that it still has on record. The removal is a note too, and so is a later joining under that name.
Once every other host is heard, the restored site takes the note for an empty inventory, and removes the host again (`compute/restores/removed_hosts.py`).

We did not take every server that is left there for deleted. It may have been evacuated with no room, or have moved to a host that then lost its disk.

At first the notes alone decided. A model that tested this on real processes let a host rejoin while the only one with the note of its removal was down.
The restored site removed it again, and answered 404 for its running server. So the site removes a host again only after the operator's restore has named its hosts, and none that is named. [Its region's word was not enough](site-that-went-back-removed-a-rejoined-host.md).

**Older deletes.** A site remembers only its last 10,000, and a server that was deleted before those came back in ERROR. So a site that has forgotten any also notes which servers it still has at the removal,
as five bytes for each (`compute/restores/survivors.py`). One that the backup has on that host, and that is not among them, was deleted. No such note is made while a host is unheard.
A server that is among them, but has no guest, still comes back in ERROR with no host.

A model that tested this found that only the automatic removal read that note. If another host was dead, or the disks had gone back with no command, the operator fenced and evacuated the removed host,
and the deleted server was ACTIVE again. So an evacuation from an unheard host reads it too, and deletes such a server (`compute/steps/evacuate.py`).

**Cost.** A paced read of those deletions at each removal, and of the site's servers.

**Tests.** `tests/compute/test_removed_host_in_a_restore.py`.
