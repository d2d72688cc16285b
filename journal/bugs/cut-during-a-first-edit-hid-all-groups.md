# A cut during a project's first edit hid all its groups

Found by a model, testing the fix for [a cut site's own groups](cut-site-refused-its-own-servers-groups.md).

## What happened

Twelve projects had plain servers at a site, which was cut while each made its only group. For five of them, the list of groups got 503 in
that cut. When each deleted its only group instead, four did.

## Cause

A site goes on with its last copy of a plan, but kept none of a plan with no items. It also dropped its copy as soon as it heard that the
last item was gone, while reads still needed one until that deletion was confirmed.

## Fix

A site that sees a first item come stores the empty plan that it last knew. A copy stays for as long as the
project has a server there.

Two other ways were not built. An empty copy for every project would add a write to each project's first launch at a site. Taking any missing
copy for an empty one would hide a project's old groups at a site that had only just got its first server.

## Cost, and what remains

One small row for each project that has servers at a site and once had a group or network.

A site that is cut within a round trip of a project's first server there has no copy. It refuses those lists, and still serves what needs no copy.

## Tests

In `tests/networks/test_copies.py`, `test_a_site_that_is_cut_as_a_plan_begins_or_ends_goes_on` and the one after it.
