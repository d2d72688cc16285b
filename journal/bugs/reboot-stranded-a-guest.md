# A reboot stopped a guest that could not start again

**Fixed.** A reboot, or a resize on one host, fetches a sound image before it takes the guest's power (`agent/libvirt/held_images.py`). No release had the bug.

A model, testing the checks of guests' images on real processes, deleted a running server's image and spoilt an unused sector of the host's copy. A reboot, which a failed snapshot advises,
then left the guest off for good. On 0.7.0 it ran again.

**Cause.** The image was checked between the stop and the start.

**Cost.** Such a guest still cannot start once it has been stopped, moved or has lost power, until its host has the same bytes again. Starting it would have it read wrong ones.

**Test.** `test_a_guests_damaged_image_is_mended_or_else_not_used` in `tests/agent/test_lost_files.py`.
