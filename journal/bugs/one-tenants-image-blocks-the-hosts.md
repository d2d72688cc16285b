# One tenant's image keeps other images off a host

**Found by** a model, testing images and real guests.

**How it showed.** A tenant runs a small server from a large image on each host. Another project's launch ends in ERROR, as its image does not fit in the cache, though the hosts are nearly empty.

**Cause.** `make_room` in `agent/libvirt/images.py` counts images in use against `cache_mb`, and placement does not see them.

**Fix.** A guest's image may pass `cache_mb` once every idle one has gone, as far as the guests' disks leave room. The host reports that excess as disk that the site cannot place on. Staging keeps the old bound.

**Cost.** Such images take room from disks, rounded up to a gigabyte. The site hears of that only after the download, so a nearly full host can still refuse a guest, which then goes to another.

**Test.** `tests/agent/test_cache_overflow.py`.
