# A site's restore changed its usage reports

[A later design](../design/usage-gaps.md) supersedes what this entry leaves open.

A host now keeps a server's earlier spans and the time of its delete, so a restore changes no line of a server that the
backup or a host has. A server that came and went since the backup is still forgotten.

## The problem

A lab's report was compared line by line before and after a restore. A server that had grown since the backup was billed
at its new flavor from its launch. Its flavor changes at `VERIFY_RESIZE`, which wrote no claim, so its host never got the
record with that time. Of two resizes, the first was lost. A deleted server counted until the restore. Eight of nine such
stories failed in the simulator, whose own check of usage passes over restored sites.

## The fix

A change of flavor writes the server's claims. Its keepsake has its last 16 spans, which are found by following
`flavor_since` backwards, so a server that was never resized reads none. A host's note of a delete has its time, and the
spans if there was a resize. Notes now differ in length, so their file is rotated by their count too.

## What is left

Every note could carry its server's span. But several hosts may tell of one delete, more than once, and may tell of one
from before the backup, whose span is already in a sum. Storing those would bill a server twice. For a server that the
backup has, its record prevents that. The others need the backup's revision, and a mark for each delete that was taken.
This was not tried.
