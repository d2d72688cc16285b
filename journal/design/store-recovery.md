# Replicas that forget

**Decision.** Every message carries incarnations, a group's first start needs all of its founders, and a replica that
may have forgotten copies the best log before it counts.

**Result.** A disk that was restored from an image cannot vote with what it forgot. A model found one hole in the boot
mark, which is closed.

## The problem

Raft assumes that a disk keeps what it synced. A disk restored from an image passes every checksum and has forgotten
votes and acknowledgements. `store/recovery.py` opens with the rules that deal with this; these are the choices made
along the way.

## Choices

**Incarnations for every group size.** Three replicas do not need them, since a recovery there hears from both others.
But a group passes through four on its way to five, and one path is easier to trust than two. Every message carries the
vector, which costs a comparison of two small dictionaries.

**A vote must name the candidate's incarnation too.** A candidate can lose its disk, recover, and stand again in the same
term, while a vote granted for its former, longer log is still on its way. Ignoring old voters is not enough, so a vote
counts only if its vector has the candidate's present number.

**A replica that sees a higher number for itself recovers again.** An abandoned recovery may have stored 6 at one peer
before a later one completed with 5. Simply adopting 6 would be unsafe, because no quorum knows it, and the next recovery
could pick it again.

**`init` does not set the boot mark.** With the mark, a new group could start with any majority. But a member that is
initialised again by mistake would then be trusted with an empty log. Without it, that member is one more old disk. The
price is that a group's first start needs all of its founders. Restores use the same route: members may restore at
different moments, and the rest copy the latest.

**Copying does not need a leader.** After a power cut, with one disk rolled back, the only full log may be on a replica
that cannot be elected until another has recovered. So a recovering replica pulls from whoever holds the best position,
but only while that log is still at or past the position heard.

**Vouching relaxes the quorum; it does not skip the recovery.** Trusting the disk outright would let two emptied replicas
outvote the one with the data. A vouched replica still surveys a majority that includes itself, and copies the best log.

## A hole that the model found

The mark was first an epoch and a count of synced writes. 6,000 simulated runs were clean, but the exhaustive model in
`verification/recovery/mark.pml` was not. A process syncs write 6 and dies before marking it, and that disk is imaged. The
disk goes back to write 5, which rightly passes. The next process makes a different write 6, a vote, and sends it. The
image is put back: same epoch, count 6, and the vote is forgotten.

The mark now also holds the count of the write under way, and a new process starts above it. The scenario is a test in
`tests/store/test_recovery.py`.
