# A confirmation erased the only copy of an ephemeral disk

**Fixed.** A guest's directory lists its ephemeral and swap disks in the file `more-disks`, so a lost one is seen to be lost (`agent/libvirt/files.py`).

A model, testing real guests, removed `ephemeral.qcow2` on a move's new host. The confirmation succeeded, and erased the old host's copy. The guest then started with its swap disk as `vdc`.

**Cause.** A guest's disks were whichever files existed. For the same reason a move made a blank disk in place of a lost one, and a reboot gave the lost disk's size to the root disk.

The flavor cannot say it: during a move the site gives the new flavor to both ends, and a host that restarts starts its guests without asking for one. The record has only the sum of the sizes, which
an interrupted resize also changes. For a guest of an earlier release, the agent's next start writes the list from the files and from libvirt's definition of the domain.

**Cost.** A launch of a flavor with such disks syncs one more small file. A guest that has lost only its swap disk no longer starts either, until it is moved or rebuilt.

**Test.** `test_a_lost_ephemeral_disk_is_not_taken_for_none` in `tests/agent/test_lost_files.py`.
