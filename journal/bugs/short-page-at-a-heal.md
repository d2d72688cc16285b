# A listing that waited out a cut gave a quarter of its rows

**Found by** the tiny run of `benchmarks/failures.py`, now and then.

**How it showed.** The load reported a server as "missing, 7.490 s past the stated age". With a cut of 4.6 s in place of 6 s, three runs of three did so.
Each such listing had been sent from the cut site, was answered about 5 s later, and had a quarter of its project's rows and a `next` link. No age was false.

| Cause | Fix |
|---|---|
| The load took any page under its limit for the whole list, though a short page may have a link. | A page answers for every server up to its link's marker, and for all if it has no link. A wrong page's report says where and when it was asked for, and has its headers. |
| A page that came past the bound was asked for again with a quarter of its rows, whatever had delayed it. A project of two servers got one, and some clients read only one page. | Only a page of over 20 KiB is made smaller. The worst link carries that in 0.3 s. |

**Cost.** None is known.

**Tests.** `tests/lab/bench/test_books.py`, and `test_a_small_page_that_came_too_late_is_asked_for_whole` in `tests/listing/test_large_pages.py`.
