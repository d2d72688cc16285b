# A qcow2 file that was cut inside its last cluster became active

**Fixed.** The file must hold every extent that its L2 tables name (`images/formats.py`). A host checks that too, so images with a location are covered.

A model, testing uploads on real processes, cut a compressed image inside its last 64 KiB. It got 204, though 395 of the disk's 400 clusters could not be read.

**Cause.** The check read only the reference counts, and wanted only the first byte of the last cluster in use.

Wanting all of that cluster would refuse sound files, since `qemu-img` ends a compressed one at a sector and an empty one inside its L1 table. The tables do not say where in its last sector
a compressed cluster ends, so a file that ends there has that cluster inflated.

**Cost.** Each node reads the L2 tables at a seal, and a real host at each launch from a qcow2 image. They take 128 KiB for each GiB of data, with the usual clusters.

**Test.** `test_a_qcow2_file_passes_only_if_qemu_reads_its_whole_disk` in `tests/images/test_formats.py` cuts files of eight kinds, and has `qemu-img compare` judge each that passes.
