# A deleted server's spare copy shares its address with a new server

**Found by** a model, checking the record of a load with restores.

**How it showed.** A server was migrated after a backup, and the site was restored. The stopped copy at the source was kept, like a guest with no record.
The server was deleted, which erased only the newer copy. Its address went to a new server 12 s later, while the stopped copy still had it. The two never ran at once.

**Cause, by reading.** `set_aside` in `compute/strays.py` records a spare copy with no address, and does not instruct one that is already stopped. So the delete frees an address that the copy still has on its host.

**Not fixed.** No fix has been tried. Either the host should take the address from the copy, or the site should hold it until the copy is gone. Until then, destroy such a copy with `skerry host remove-guest`.

**Test.** `tests/compute/test_restored_copy_address.py`, expected to fail.
