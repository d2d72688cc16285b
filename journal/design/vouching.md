# A vouch must not reuse a term

**Decision.** A vouch leaps the term by the operator's clock, and a replica that it contradicts has its state replaced.

**Result.** A replica that was left out can no longer diverge unseen. The simulator and the model now both vouch, and
the model broke the first design twice.

## The problem

`skerry group vouch` lets a replica recover from any majority, where it would otherwise wait for
evidence. An outside check of 0.3.0 showed what that leaves open:

1. The leader C dies. A leads term 3 and commits a write with B.
2. A stops, and B's disk is emptied. B and C know only of term 2.
3. The operator accepts the loss, and one of them leads term 3 again.
4. A returns. Its last entry has the same term and index as theirs, so Raft takes the logs to be equal.

All three reported `ok`, and A answered 404 for a server that was launched after the vouch. If A had
reached a higher term, it and the leader rejected each other for ever instead.

The operator had accepted the loss of writes. What the code lost was the rule that a term and an
index name one entry, on which everything else in Raft rests.

## Why our checks missed it

- The simulator and the model both kept forgetful disks within what the store survives by itself, so
  neither ever needed a vouch. `docs/internals/simulation.md` listed it as not covered, and we let that stand.
- The true log could only grow. It had no way to say that a loss was allowed, so the fault could not
  simply be added to the storm.
- The one test of `--accept-loss` emptied two disks while the third was up. No replica was left out, so
  none came back.
- The invariant sat in `Log.truncate`. Equal terms and indexes never get there, and neither does a
  rejected append.

## Options

| option | why not, or why |
|---|---|
| Tell the operator to empty the absent replica | It returns by itself when the power does. |
| Jump the term by a constant | Two vouches that do not know of each other land on the same term. |
| Make the vouch a restore from a survivor's backup | A backup holds applied state. An acknowledged write can be on the survivor's disk and not yet applied. It also does nothing for a plain vouch that was mistaken. |
| Send every replica that learns of a vouch into recovery | The healthy ones of the vouched majority would then need a quorum that does not exist. |
| **Leap the term by the operator's clock, and replace a contradicted replica's state** | Chosen. Restores already number themselves that way. From the leap on, no disk has forgotten anything, so it is plain Raft again. |

Three more rules follow from it.

- A read waits for an entry of its leader's term, not only for an index. A replica that was left out can
  be past that index in a history of its own.
- A contradiction is mended only if a vouch explains it. Otherwise the replica stops, as it may hold the only
  copy of acknowledged writes. It also stores who led its term, and stops at a second leader. The first
  check would have ended the endless rejections above, and the second the silent divergence.
- Lost writes are also lost quota transfers, claims and feed positions, which is the state after a restore. So
  the first leader after an accepted loss commits an entry that moves `restored_at` and the revision,
  and the services settle as they already know how. A revision is therefore no longer always the log's index.
  A plain vouch does not do this: a restored site launches nothing until every host has reported, and after a
  power cut one of them is often the dead machine.

## What the new checks found

The `store` scenario now has an operator who vouches for whatever waits, and a disaster that loses the latest
disks. The true log may go back only when a forgetful replica has recovered on such a word, and only
as far as that replica could not copy. The first design passed 2,000 seeds. The model then broke it twice:

- A snapshot from the history that was given up, still on its way, replaced an entry that its receiver had
  acknowledged after the vouch. A snapshot from before a vouch is now taken only from the present leader, or by a
  replica that does not count yet.
- For a removal that leaves no leader, we had followed the Raft thesis, and let a voter stand until its removal
  commits. The model was given the check that any one machine may fail, and found the same stall with a
  learner: one voter holds an abandoned promotion, and only the learner holds the newer log. The rule is now
  that any replica stands once it has refused a candidate with a worse log, which covers both.

The seeds also showed that a replica which was waiting for its replacement snapshot called itself a follower. It now
reports that it is recovering.

A planted read from the abandoned history went unseen in 3,000 seeds, as the replica that was left out is
seldom ahead by enough. `tests/store/test_vouching.py` catches it, in 8 of its 32 cases of a return.

## What remains

- Two vouches that know nothing of each other are ordered by the operator's clock, as two restores are.
- If the lost writes added members, the absent ones may be a majority of their own. The command refuses
  to accept a loss when most of the members in the fleet map are silent. The store alone cannot know.
- A mistaken plain vouch ends in one history, but the services are not told of its loss.
