# An affinity batch tried one host, and an empty group ignored where a launch entered

Found by a model, testing placement.

**Cause.** Members that had yet to fail bound each retry to the failing host. A launch with no site went to the group's old
pin, whether or not any member was there.

**Fix.** A member whose boot or evacuation fails while all the others on its host are still booting waits with no claim
(`compute/steps/boot.py`). The last to fail is free to choose another host, and the others follow it. A launch with no
site goes to a far pin only to join members, and otherwise moves the group to where it entered.

**Cost.** Moving the empty group takes four more round trips. Joining members takes none.

**Test.** The tests of empty groups and of members in `tests/compute/test_refused_launches.py`.
