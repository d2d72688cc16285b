# A tenant's refused requests hide a node's audit trail

**Fixed.** Found by a model, testing the clients. Its test is in `tests/monitoring/test_audit_gaps.py`.

## What happened

`skerry audit` should find the entries, exit with 3 only for a silent node, and show admins' entries whatever tenants
do.

A tenant sent 35 launches that held only long unknown field names. Each got 400 and left an entry of 600 kB. `skerry
audit` then exited with 3, "No answer from site-001/node-1", and lacked that healthy node's entries, the admin's logins
among them. By the same sizes, about 450 such requests push out every other tenant's entries; that was not run.

## Cause

`_outline` in `src/skerry/monitoring/audit/entries.py` keeps 24 times 24 names of 255 characters. A page is bounded only
in entries, so it passes the 16 MiB of a frame.

## Fix

An outline of over 4 kB keeps only the fields whose values are shown. A part ends at 2 MiB, which also covers the large entries that 0.7.0 wrote. Each outline is encoded once more.
