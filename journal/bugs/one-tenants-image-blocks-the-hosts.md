# One tenant's image keeps other images off a host

**Open.** No fix has been tried yet.

**Found by** a model, testing images and real guests.

**How it shows.** A tenant runs a small server from a large image on each host. Another project's launch ends in ERROR, as its image does not fit in the cache, though the hosts are nearly empty.

**Cause,** from reading the code. `make_room` in `agent/libvirt/images.py` counts images in use against `cache_mb`, and placement does not see them.

**Test.** `test_an_image_in_use_keeps_no_other_off_a_nearly_empty_disk` in `tests/agent/test_open_image_cache.py` is expected to fail. It covers the cache's bound, and not placement.
