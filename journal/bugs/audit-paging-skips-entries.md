# Paging through the audit trail skips entries

**Fixed.** Found by a model, testing the clients. Its test is in `tests/monitoring/test_audit_gaps.py`.

## What happened

`skerry audit` should skip no entry in paging.

With no fault, a tenant launched 20 servers at one site, and then 60 at once at that site through a far one. Reading the
trail by `--before` in pages of the default 50 skipped 20 of 188 entries, and 22 of 189 in a second run. Every page
exited with 0. With the 60 sent in turn, none was skipped.

## Cause

`_merged` in `src/skerry/monitoring/audit/search.py` cuts each node's and group's part to the limit, counting receipts.
A later merge drops the receipts whose entries are in `newer`, and fills the page with older entries of other parts. The
next `--before` is then past entries that the first part had cut off.

## Fix

Each part says how far back it is whole, and no page goes beyond that. By itself that could give an empty page, which reads as the end, so a search asks again until its page is full. That costs a further round of calls.
