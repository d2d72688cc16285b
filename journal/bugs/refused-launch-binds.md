# A refused launch left its key's route or its group's pin behind

Found by a model, testing quotas and placement. A keyed launch that a far site refused with 403 later got 503 while that
site was cut, though nothing had landed there. A group whose first launch named an unbuilt site could launch nowhere else.
Another model found that a cut site gave 503 for a repeat whose image, key pair or group had been deleted.

**Cause.** Only "no room" moved a key's route on. A pin was written before its site had been reached, and only that site can
let it go. A key was looked up after a refusal of its order, but not after a 503.

**Fix.** After any other refusal, the entry site has the far one commit that the attempt will never land, and brings the
route home. A group is pinned to another site only once that has answered. The key is looked up after a 503 too. A keyed launch
that follows its affinity group numbers its attempts like any other, so its route comes home in the same way.

**Not fixed.** A site that goes silent between its answer and the launch still keeps the route or the pin until it returns,
as nobody else can know that nothing landed.

**Cost.** Such a refusal takes one more round trip, or up to 1.5 s. A group's first launch at another site than it entered
takes two more, and moving an empty group one more.

**Test.** The first three tests of `tests/compute/test_refused_launches.py`, and its last.
