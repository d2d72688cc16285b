# A page of a deposit that just missed its time was sent again and again

**Found by** a model, when an unrelated change shifted the timing of a simulated test.

**How it showed.** Over thin links a re-homing took 27, 160 or 339 s, by when it began. With that mended, a new router still got 504 two minutes later.

**Cause.** A page of 64 KiB had 3 s, both to a trustee and back. One that missed them began the whole read again, or was stored again, which kept the link full.

**Fix.** A page that is read gets a second try of 9 s, and one that is stored gets up to 9 s, by its size. Those three re-homings took 23 s each.

**Cost.** A trustee that dies in a large transfer is given up 6 to 9 s later.

**Test.** `test_large_plans_return_over_thin_links` in `tests/recovery/test_salvage.py`.
