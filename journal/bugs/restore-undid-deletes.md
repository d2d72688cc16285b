# A restore brought back every server that was deleted since its backup

**Decision.** A host appends each delete that it is told of to a file (`agent/deletes.py`). A restored site asks for those before it compares any
guest, and does them again (`compute/restores/recalled_deletes.py`). A delete that no host carried out, as on a fenced host, goes to three other agents.

**Result.** A deleted server stays gone and takes no quota, whichever of 23 steps the backup caught it in. It used to come back in ERROR.
A delete adds about 50 bytes to a message that was sent anyway, and one append at the agent. The site stores nothing more.

## The problem

A host dropped a server's record with its guest. A missing guest may also be a lost disk, so the restored site could only show an error.

| Option | Verdict |
|---|---|
| Take a missing guest for a delete | A lost disk would vanish with no trace. |
| Ask the listing index for its deletions | It is across the WAN, and keeps only the latest. |
| Keep the last few thousand in the agent's memory | At the peak a host deletes 14,400 a day, so one night would be too long. |
| Send each host the ids in the backup, and ask which it deleted | A server may have moved, so each host needs all of them. That grows with the square of a site's size. |
| A file that only a restore reads | Chosen. It keeps at least 64 MiB, which is over two months at that peak. |

The backup says how far each host had come (`Host.stepped_at`), so a host sends only later deletes.

## What a host's word may erase

The tenant gave that disk up, but may have gone on with the server while the host that knew was silent. So a server that has had a step since the
restore stays. So does one with a guest, if the site had been told to do without that host.

A fenced host may return with a guest that the backup lacks. The site notes such deletes, and holds that guest as unknown, for an operator to remove.

## What needed care

- A delete is numbered like any step, and an address stays with a server that has had a step since the restore. So the deleted server would have kept its
  address, and the newer guest that has it would have been stopped. A delete no longer counts as use.
- Eleven tests used a delete to get a record with no guest. That still happens when a host has lost its file, so they now run with hosts that tell nothing.

**Tests.** `tests/compute/test_recalled_deletes.py`, and `test_a_server_that_was_deleted_since_stays_gone` in `test_restored_tasks.py`.
