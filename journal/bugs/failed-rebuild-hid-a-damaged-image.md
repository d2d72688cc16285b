# A failed rebuild hid a damaged image under a running guest

**Fixed.** A rebuild that replaces the file which its guest lies on cuts the power first (`agent/libvirt/hypervisor.py`). If it then fails, the guest starts again on the sound file.

A model found it by reading the code. Drafting the new disks gave the guest's link a sound copy, while its QEMU kept the damaged one open. After a failure the link passed every check,
so a snapshot would have copied the damage.

**Test.** `test_a_failed_rebuild_leaves_no_qemu_on_a_damaged_image` in `tests/agent/test_lost_files.py`.
