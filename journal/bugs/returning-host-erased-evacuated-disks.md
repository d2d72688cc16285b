# A returning host erased its evacuated guests' disks

**Found by** a model, reading the manual of 0.8.0 for warnings that excuse a loss. It is fixed.

**How it showed.** The guide said to copy a disk off "before you start the agent", and systemd starts the agent at boot. So switching a mended host on erased the only copy of what its guests had written.

**Fix.** While a host is fenced, a tombstone that orders a removal reaches it as an order to stop the guest (`as_told` in `compute/servers/left_copies.py`). Lifting the fence begins a new session, which sends the removal.
A guest that was deleted on that host is still erased at once, and so is any under `--give-up-disks`. One that was evacuated is kept even if its tenant then deletes the blank server, as a tool that replaces it would. The newer disk of an unconfirmed move is kept too.

**Options.** We first meant to leave the tombstone itself as a stop. But a restore tells a newer guest from a given-up one by the removal's generation, and tombstones that 0.8.0 stored would still have erased.
Having the agent move the directory aside needs a second record on the host, and something to empty it. With the records unchanged, neither is needed, and agents of 0.8.0 obey too.

**Cost.** The old disks fill the fenced host, which takes no guests anyway.

**Tests.** `tests/compute/test_left_disks.py`.
