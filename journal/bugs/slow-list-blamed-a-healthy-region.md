# A slow list blamed a healthy region

**Fixed.** Found by a model, testing the core. Its test is in `tests/networks/test_slow_lists.py`.

## What happened

In a run of `verification/record`, before any fault, a list of ports with `complete=true` took 1.7 s and got 503: "Nothing recent
is known of region-02". In a lab of six sites and three regions, an admin kept editing a project while one site's nodes were frozen
for 2.2 s at a time. In two runs, 18 of 608 and 22 of 428 such lists at the other sites got that answer. With no edits, none of 610 did.

## Cause

An answer is dated by the copy of the directory as it was when the request began. While the directory changes, that copy of
another region's records is often over 3 s old. A wait for a site then takes it past the bound, though the node has a newer copy by then.

## Fix

If a copy read now would be recent enough, the refusal is a `PastBound`, so the gateway makes the answer once more. Such a list
takes up to twice as long, and is still refused if the second try is as slow.

A list without `complete=true` is not made again, as that could run out of time where it now succeeds. It names the
region, which is true of that answer's age.
