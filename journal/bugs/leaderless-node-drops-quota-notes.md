# A node with no leader signed for its site's quota notes, and dropped them

Found by a model, testing on real processes. While a replacement was not yet promoted, launches elsewhere that needed its
site's rights got 503, though the site had a healthy majority. Only the sites whose door it was were hit.

**Cause.** A receipt meant only that some member had the post, so the sender never tried another.

**Fix.** A member that knows of no leader refuses a post, and the sender turns to the next. If the post asked for no receipt,
the member says so, and the sender stops preferring it. A group whose majority refuses so is electing, and is not out of reach.

**Cost.** One new message, which 0.5.0 ignores. During an election a post is tried again for up to 1.8 s, where it was lost.

The same model saw launches fail while a site's leader could send but heard nothing from the WAN. That shows on 0.5.0 in the
simulator, and the [hand-over of such a leader](leader-without-uplink.md) has ended it.

**Test.** `tests/quota/test_misled_mail.py`.
