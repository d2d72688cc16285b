# A restore that asked a lagging site first erased what the other sites held

**Found by** a model, testing the operator's tools.

**How it showed.** A site was catching up on 600 key pairs and 600 images when its region lost its disks. The other two sites held all 1,200.
`group restore` exited with 0, and left about 80 at every site.

**Cause.** A site gave the region all its records as one log, with those that had come early in a preview. The region's position jumped to the last of
them. It asked the other sites only for what followed, and then had every copy drop the rest.

The same step had two more faults, found by reading and shown in the simulator:

- A change that groups held only as a preview did not count. So a user's deletion was undone, though an answering site had it.
- A site that was in the middle of a backlog reported no deletion, unless it had been level at some time since the backup.

**Fix.** A group gives its records in order up to its position, and its previews apart from them (`directory/taking_back.py`). A preview moves no position.
It is believed by the same rule as any change, and logged again with the rest. A site always says which records it has, and the furthest site is asked first.

**What remains.** A site keeps no deletions. So while every copy is in the middle of one backlog, a record's earlier change can be lost along with its latest, which no copy had.
Two later tries did not lose a *confirmed* change that way. The furthest site had skipped an image's creation in one, and a key pair's deletion in the other, while the sites that confirmed them were further behind.

**Cost.** One more call to each group that a restore takes from. A site that is not believed now holds a restore up for `--trust` or `--give-up` if it alone has a preview.

**Tests.** `tests/operations/test_lagging_copies.py`.
