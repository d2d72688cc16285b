# A small image made an agent take gigabytes

**Fixed.** A disk is mapped without its image, and the map is read a line at a time. Every `qemu-img` gets at most 1 GiB, and 1 MiB of its output is kept.

A model, testing real guests with bad images, uploaded a qcow2 file of 527 kB with data in every other sector. Moving its server grew the agent to 2.3 GB.

**Cause.** The check for a disk that was cut short mapped the whole chain, and loaded all of that JSON, though it needs only the overlay.
Mapping only the overlay would not have been enough, as a guest can scatter its own writes.

That very file is now refused at its upload, as it names more tables than it can hold.

**Cost.** A snapshot's copy still has no limit of time, since a large disk needs long. A delete ends it.

**Tests.** `tests/agent/test_qemu_img.py`.
