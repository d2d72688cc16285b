# A removed directory of images killed its node

**Fixed.** The shelf makes its directory again, or else refuses. No such job [ends a node](../design/failed-jobs.md) any more.

A model, testing images on real processes, removed `images/` under each node of a site and then downloaded an image. All three nodes exited.

**Cause.** Asking for the disk's free room raised a plain `OSError` in a background task. An agent's cache also never made its directory again, and now does.

**Cost.** One more `stat` for each write. A lost data directory is not made again, as its disk may only be unmounted.

**Test.** `tests/images/test_lost_directory.py`.
