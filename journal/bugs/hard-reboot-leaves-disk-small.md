# A hard reboot left a disk smaller than its flavor's

**Found by** a model, testing real guests on real processes.

**How it showed.** A host finished the revert of a resize, died before its site heard, and was fenced. The server went to ERROR with the larger flavor. The hard reboot that
its fault advised gave ACTIVE with the smaller disk, and the agent's next restart gave ERROR again.

**Cause.** The driver extended a disk only to the size in its own record, which is the larger one only if the revert was interrupted.

**Fix.** A step that stops the guest extends its disk to the instruction's size too.

The same model resized a guest of 0.5.0, whose disk had its image's 32 MB, to 1 GB, and it kept 32 MB. Disks are measured in whole gigabytes, so the driver saw no growth. A resize
now always extends the disk to its size.

**Cost.** None.

**Test.** `test_a_step_after_a_revert_that_was_written_off_gives_the_disk_its_flavors_size` and `test_a_resize_gives_a_disk_of_its_images_size_the_whole_gigabyte` in `tests/agent/test_interrupted_steps.py`.
