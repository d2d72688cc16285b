# The audit trail lacks the ids of batches and snapshots

**Fixed.** Found by a model, testing the clients. Its test is in `tests/monitoring/test_audit_gaps.py`.

## What happened

An entry should have "the id of what was made", so that a search by id finds who made it.

A search by id found no creation for two of a batch's three servers, for a snapshot, or for two rules made in one
request. Made singly, each was found.

## Cause

`_created` in `src/skerry/monitoring/audit/entries.py` reads one `id` from the reply. A batch's reply has only its first
server, a snapshot's has `image_id`, and a bulk reply has a list.

## Fix

The handlers give the ids. `created` keeps the first, as before, and `also_created` has the rest. A batch's entry grows by 39 bytes a server. A receipt still has only the first.
