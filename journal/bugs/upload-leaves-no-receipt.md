# An image's upload leaves no receipt

**Fixed.** Found by a model, testing the clients. Its test is in `tests/monitoring/test_audit_gaps.py`.

## What happened

A lost disk should hide no change that was made through the API.

A tenant uploaded an image and tagged it through one node, which then lost its disk. `skerry audit IMAGE` exited with 0,
and showed the receipt of the tag but nothing of the upload. The region's own entries name neither the user nor the
image. Issuing a serial console's URL, which writes to no store, was likewise gone in one run.

## Cause

For an `Unhurried` answer, `Gateway._serve` sets a new `Errand` without the `asker`. All of an upload's writes come
after that.

## Fix

The errand keeps its asker. Each of an upload's writes now carries a receipt.
