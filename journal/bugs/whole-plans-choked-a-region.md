# One project's rules stopped its region, and never reached a far site

Found by a model, testing networks and stock clients on links with 1% loss.

## What happened

With 400 rules, most of 40 more got 503 or 504 when they were sent ten at a time. With 700, other projects' launches and edits failed too.
With 975, a deleted rule stayed in force at a site 215 ms away for over a minute. There was no fault.

## Cause

Every edit stored and sent the project's whole plan, unpaced. Each waiting request fetched it again, and a site discarded a transfer that took over 3 s.

## Fix

Plans are [stored and sent in pieces](../design/plans-in-pieces.md). Requests at one endpoint share a fetch. The region charges a project for the bytes
that each edit writes, and the endpoint holds the reply back until they are paid for.

## Cost

At 40 kB a second, a project with 1,000 rules gets about four edits a second. One that is more than 5 s behind gets 429.

## Tests

`tests/networks/test_large_plans.py`.
