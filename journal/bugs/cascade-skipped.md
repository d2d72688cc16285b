# A credential or a grant outlived the deletion that should have ended it

**Found by** a model, testing the core under recorded load.

**How it showed.** A role was removed while its user's home region was being restored. The user's application credential stayed listed and kept its name, though it could not log in.
A deleted user's grant stayed in the same way.

**Cause.** A restoring region may not write its log, so it skipped what follows from another region's change, and never came back to it. Nor did a region end
credentials for a removal that was trimmed before it heard of it.

**Fix.** `directory/cascades.py` has every such step. A region that may not write notes what is due, and does it once it may.

**Cost.** A new kind of record at regions, `directory_cascade`.

**Tests.** `tests/operations/test_put_off_cascades.py`.
