# A restore that failed left its disks full

**Found by** a model, testing the operator's tools on real processes with small file systems.

**How it showed.** A restore ran out of room before any node had stopped. The site had been serving, and from then on
refused writes until somebody removed files on its machines.

**Cause.** Nothing checked for room, and nothing removed the upload or the draft of a file whose write had failed.

**Fix.** A node refuses the first piece unless it has room for the backup twice. A refused restore tells the nodes to drop
their uploads, as does a start. `write_private` removes its draft when it fails.

**Cost.** None. An upload that an interrupted command leaves stays until the next start or restore.

**Tests.** The last two of `tests/operations/test_restoring.py`.
