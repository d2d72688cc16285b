# A saving image's last good copy was erased

**Fixed.** If one node has sealed the file, the leader has the others copy it (`images/unfinished.py`).

A model suspected it from the code, and the simulator showed it. A snapshot was sealed on two nodes, and waited for a second site. One of those nodes lost its disk.
The leader then deleted the image, and the other node erased its sound copy.

**Cause.** Fewer than two seals were taken for an upload that had never finished. But a seal is only ever written over a whole, checked file.

**Cost.** An upload whose seal reaches only one node may now become active, so it gets 504 where it got 503.

An upload is still ended if two nodes answer with no seal and the third is silent. That is how every upload looks whose endpoint died. It can have been stored only if
two of the three nodes have since failed.

**Test.** `test_a_snapshot_that_awaits_its_second_site_outlives_all_but_one_of_its_copies` in `tests/images/test_second_site.py`.
