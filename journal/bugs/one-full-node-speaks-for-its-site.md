# One full node keeps an image from its whole site

**Open.** No fix has been tried yet.

**Found by** a model, testing images and real guests.

**How it shows.** If a site's leader has no room for images, an image that is staged there is not copied. In a fleet of two, one full node can also keep an upload `saving`.

**Cause,** from reading the code. `images/keeper.py` lets only the leader fetch across the WAN, and `_first_offer` in `images/spares.py` asks only one node for room.

**Test.** `test_a_site_whose_leader_is_full_stages_an_image_on_its_other_nodes` in `tests/images/test_open_holders.py` is expected to fail. It covers staging.
