# A snapshot copied a bad sector of its guest's image

**Fixed.** The guest's own link to its image is checked before a start, a snapshot, a confirmation and a revert, and mended if no QEMU has it open (`agent/libvirt/held_images.py`).

A model, testing real guests, damaged one sector of a cached image. Another launch made the host fetch the image again. A snapshot of the first server still had the bad sector, and was active under a right SHA-256.

**Cause.** Only the cache's link was ever checked and replaced. Nor did a snapshot check the root disk, so one that was cut short was copied with zeros.

Relinking every guest when the cache mends a file was rejected. A running QEMU keeps the damaged file open, so its snapshot would be wrong while its link passed the check.

**Cost.** A start, a reboot or a confirmation reads the image once, and a snapshot twice. A launch does not, as the cache has just checked it. A guest whose image is damaged and can no longer be fetched
does not start until the file is put back, or the server is rebuilt.

**Tests.** `tests/agent/test_lost_files.py`.
