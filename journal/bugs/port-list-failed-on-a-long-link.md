# A list of ports got 503 from a site that answered

Found by a model, testing networks on links with 1% loss.

## What happened

With 1,200 ports at a site 215 ms away, eight lists of ten got 503. With 600 heavily tagged ports, every list did, even on a short link.

## Cause

A site's answer was bounded by 1,001 rows and not by bytes, was not compressed, and had 3 s.

## Fix

An answer to another site is compressed, and ends at 48 kB with the id that it reached. That holds for floating addresses and searches by id too.
The count for a quota's details leaves out names, descriptions and tags.

At first a page also ended at a transaction's size. The simulator makes that tiny, and its audit reads only a list's first page, so it reported lost ports.
A page now has a bound of its own.

## Cost

A page may be shorter than its limit. It then has a `next` link.

## Tests

`test_ports_come_from_another_site_in_small_pages` in `tests/networks/test_large_plans.py`.
