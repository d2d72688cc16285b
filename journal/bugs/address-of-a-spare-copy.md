# A deleted server's spare copy shared its address with a new server

**Found by** a model, checking the record of a load with restores.

**How it showed.** A server was migrated after a backup, and the site was restored. The stopped copy at the source was kept, like a guest with no record.
The server was deleted, which erased only the newer copy. Its address went to a new server 12 s later, while the stopped copy still had it. The two never ran at once.

**Cause.** `set_aside` in `compute/restores/strays.py` recorded a spare copy with no address. So the delete freed an address that the copy still had on its host.
So did `remove-guest` of the newer copy, if the restore had forgotten the server too.

**Fix.** The site notes each spare copy's address, and frees an address only with the last of the server and its copies. A copy that 0.5.0 set aside is noted
when its host next lists it.

**Not taken.** Having the host take the address from the copy. That host may be down at the delete, and the address is also on the copy's disk.

**What stays.** If a restore finds two different servers' guests with one address, it stops the older, which holds no address.

**Cost.** Such a deleted server's address stays held, as its copy's room and quota do, until `skerry host remove-guest`. Each delete of a server with an address does one more lookup.

**Test.** `tests/compute/test_restored_copy_address.py`.
