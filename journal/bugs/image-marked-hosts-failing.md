# A sound image marked hosts as failing

**Fixed.** The output of `qemu-img` and `mkfs` may hold any bytes.

A model, testing real guests, launched a qcow2 image whose internal snapshot had a Latin-1 name. The server went to ERROR, and after three tries both hosts were `failing`.

**Cause.** `qemu-img info` prints that name as it is. The agent read it as UTF-8, and an unexpected exception counts against the host.

**Cost.** None.

**Test.** `test_a_name_in_the_image_need_not_be_utf_8` in `tests/agent/test_qemu_img.py`.
