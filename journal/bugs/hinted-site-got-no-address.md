# A hinted site got no address of a small subnet

Found by a model, testing networks in a cut.

An empty /29 had three hinted sites. One of them was cut, and its launch on that network got 503.

**Cause.** Hinted sites share half of the free addresses, and each one's part was rounded down to none.

**Fix.** Each gets at least one while any is free. The cost is that a site with no hint must sooner ask one of them for an address.

**Test.** `test_each_hinted_site_gets_an_address_of_a_small_subnet` in `tests/networks/test_blocks.py`.
