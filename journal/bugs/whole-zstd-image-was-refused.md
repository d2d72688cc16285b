# A whole qcow2 file with zstd was refused as cut short

**Fixed.** The check walks the headers of the last zstd frame, which say where it ends (`images/formats.py`). No release had the bug.

A model tried [the check of a file's end](qcow2-cut-in-its-last-cluster.md) on 78 kinds of file from QEMU's tools. It refused both whose last write was a cluster compressed with zstd.
A host makes the same check, so such an image that 0.7.0 had taken would no longer have launched.

**Cause.** Python reads no zstd, so the check wanted the whole last sector. `qemu-img convert` pads that, and other writers need not.

**Test.** `test_a_compressed_file_may_end_inside_its_last_sector` in `tests/images/test_formats.py`.
