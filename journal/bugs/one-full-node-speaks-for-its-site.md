# One full node keeps an image from its whole site

**Found by** a model, testing images and real guests.

**How it showed.** If a site's leader has no room for images, an image that is staged there is not copied. In a fleet of two, one full node can also keep an upload `saving`.

**Cause.** `images/keeper.py` lets only the leader fetch across the WAN, and `_first_offer` in `images/spares.py` asks only one node for room.

**Fix.** After one node's no, the site's others are asked. A follower crosses the WAN if neither the leader nor any node before it offers room. A node whose write has just failed offers none for 30 s.

Letting any follower fetch after a pause was rejected, as all three would then do so at a cut's heal.

**Cost.** A follower that waits for a block asks up to two more nodes of its site at each try.

**Tests.** `tests/images/test_holders.py`.
