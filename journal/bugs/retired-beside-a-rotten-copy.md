# A site was retired though the other copies of its image had rotted

**Fixed.** A site counts as having an image only once one of its nodes has read every block for this very command (`node/repair/last_copies.py`).

A model suspected it from the code, and the simulator showed it: with one bad block in each other copy, `skerry site retire` barred the only site with a sound one.

**Cause.** A node vouched for a file by its seal and its last block.

The first test passed without the fix, because a third site had to copy the file and so met the damage. The loss needs a retirement that copies nothing, as with a staged copy or in a fleet of two.

The command drives the reading, two seconds a call. A check in the background would have needed each node to remember how fresh its result is.

**Cost.** A retirement reads each of the site's images once at two sites. Nodes of 0.7.0 cannot do that, so their copies do not count until they are upgraded.

**Test.** `test_a_keeper_whose_copies_have_rotted_does_not_count` in `tests/operations/test_last_copies.py`.
