# One site that lost its large packets stopped every listing

This is fixed.

A recorded run showed three polls with an unexcused 503 while one site had a hole in its MTU. That site had an index node. Its
offers of newer rows were small and arrived, and the rows never did. So every other index counted itself as behind, and
refused first polls and then listings, for as long as the fault lasted.

Such a site now counts as cut off once a third index node is no better off. Over real TCP, in one run each, 333 of 465 polls and
listings at sound sites failed before the fix, and none of 430 after it.

With two index nodes, neither can tell whose link is at fault, so another node of the region tries the pull. `tests/listing/test_narrow_paths.py` has both cases. By our
reasoning, a row that the sick index showed in the first seconds can be missing from later listings, which then name its site.
We did not see that happen.
