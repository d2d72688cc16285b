# A transfer outlasted its user's access at a node that was behind

**Fixed.** Found by a model, testing the core. Its tests are in `tests/images/test_ended_transfers.py`.

## What happened

A slow upload and a slow download ran at one node. That node's disk filled, or its site's two other nodes were killed, and an
admin disabled the user at another site. Ten seconds later the node gave that token 401 for a new request, but the download went
on to the end of its 40 MB. With the full disk, the upload also ended, and its image became active.

## Cause

A request is checked by a copy of the directory that is level, or by another node. Each piece of a transfer was checked by
`Tokens.require_not_ended`, which read the node's own copy however old that had become.

## Fix

Each piece first waits until the node is level, in a worker too. Asking another node would not do, as that refuses a token
which has only expired, and a transfer may outlast its token's time.

A transfer now stands still while its node is behind, and fails after 25 s of that. A quiet node confirms its copy
once for each second of a transfer.

The first fix had a worker wait for its node's whole standing, which also ends at a cut site that hears none of its hosts. A second model found in the simulator
that a worker's download then broke off, while the node's own went on. A worker is now told separately whether the copy is level.
