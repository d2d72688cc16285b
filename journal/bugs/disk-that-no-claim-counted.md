# Real guests took disk that no claim counted

**Found by** a model, testing real guests. The snapshot and the cache were admitted in `real-guests.md`.

**How it showed.** A flavor with no disk put three guests of 3 GB on a host of 4 GB, which showed none used. A resize's
snapshot and the image cache were counted nowhere.

**Cause.** Such a guest gets its image's size, which the site does not know. The driver checked only the flavors' sizes.

**Fix.** A launch or a rebuild that joins such a flavor to an image with data gets 400, much as Nova's default policy
refuses it. The driver measures each disk, checks its room with that size and records it, so the site claims the disks of
guests that were made before. Disks, snapshots and images share one budget: `disk_gb` plus `cache_mb`, or the file
system's size if that is less. Whichever of them would pass it is refused, after unused images have been dropped.

**Not taken.** Claiming the snapshot at the site needs an instruction that drops it, which a confirmation on one host does
not have. It would also refuse every resize that just fills a host, although most snapshots are small.

**Cost.** The site may choose a host that then refuses, and the guest tries another. Files that are not the agent's, and
qcow2's own tables, are still not counted.

**Tests.** The first two of `tests/compute/test_real_disks_and_images.py`, and those on a flavor with no disk, a snapshot
and a file system in `tests/agent/test_libvirt_faults.py`.
