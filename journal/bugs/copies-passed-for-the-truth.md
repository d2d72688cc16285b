# Lists from an old copy claimed to be current

Found by models, testing stock clients and networks in a cut.

## What happened

A cut site listed no ports and no floating addresses, with an age of 0 and `complete=true`, seconds after the project had made its first elsewhere.
It did the same for a router's ports and for quota use. It showed an old limit of cores with no mark, and so it did every record of the directory.

## Cause

`Freshness()` meant "exactly current", and the directory's copy had no age. That the copy knew of no port was taken for proof.

## Fix

The copy [is dated](../design/dated-copies.md), and the router adds its age and its silent homes to every read. `Freshness` has no default age.
A list that rests on "this project has no ports" counts every other site as unavailable while the region is silent.

The new test of every route found two more: an image's empty file, and the list of sites.

## Cost

A first read may wait for the region. A project with no stored port gets 503 for an empty list of ports while its region is silent.

## Tests

`tests/api/test_reads_in_a_cut.py` and `tests/networks/test_copies.py`.
