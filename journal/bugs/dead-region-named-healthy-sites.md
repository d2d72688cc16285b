# A dead region made a group's members name healthy sites

Found by a model, running the check from outside. [Dating the copies](../design/dated-copies.md) caused it, so no release had it.

## What happened

With either of two regions dead and every site well, a read of a server group named the sites that house that region, and got 503 with
`complete=true`. A server set's status and the list of near sites took the same path.

## Cause

A read rests on every home unless it names one, and each silent home was turned into the sites that house it. In these three answers, an
unavailable site already meant one whose rows may be old or missing.

## Fix

They name a silent region only in `Skerry-Unavailable-Regions`. A project's list of server groups rests on its own region alone. With that
region silent it may lack a group, so it still names those sites, and refuses `complete=true`. A list of ports does the same, [unless it has `freshness=true`](port-lists-named-healthy-sites.md).

## Tests

`test_a_dead_region_makes_no_answer_about_sites_name_healthy_ones`, in `tests/networks/test_copies.py`. `tests/api/test_reads_in_a_cut.py` had
required a list of sites that asks none of them to name some. It now requires that list to name the region.
