# Model-checking recovery

**Decision.** The store's rules for a replica that forgets are model-checked, and so is each rule's absence.

**Result.** The recovery rules held at every size. The boot mark did not, and was mended. All but one of the rules are
shown to be needed.

## The problem

Raft assumes that a disk never forgets. The store does not, so it adds rules of its own: a recovery
quorum, copying the log, incarnations, and a mark in boot memory. An earlier model had covered empty
disks only. Old disks, the mark, snapshots and changes of members were unproved. The models in
`verification/recovery/` follow `store/raft.py`, `store/recovery.py` and `store/files.py`.

## Making it small enough

- **A request and its reply are one step**, with no queues of messages. A late reply is either
  counted as it would have been on time, or voided by what overtook it, and a lost reply covers
  that. A late request matters when its sender has lost its state since, so those are kept (`STRAYS`).
  This is an argument, not a proof; the seeded simulator runs the real messages.
- **A log is one byte**, its last term and index. With one leader a term that names the whole log,
  and "one leader a term" is asserted before anything relies on it.
- **An old disk is any earlier term with any prefix of any leader's log of that time.** That is more
  than can happen, and needs no stored backup in the state.
- **Replicas are sorted after each step.** Spin has no symmetry reduction. Any renumbering is sound,
  so the sort key only has to be good, not perfect.
- **The mark is a model of its own.** The main one assumes what it shows.

Five replicas with two entries and one crash then take 23 million states and 12 minutes of one core.
The sizes are in [docs/internals/simulation.md](../../docs/internals/simulation.md).

## What it found

The recovery rules held at every size. **The mark did not.** It was an epoch and a count of synced
writes, and a disk with that epoch and at least that count was trusted. But counts could repeat:

1. A process syncs write 6 and dies before it marks it. Someone copies the disk.
2. The disk is put back to write 5. That passes, rightly: nobody was told of write 6.
3. The next process makes a different write 6, a vote, marks it and sends it.
4. The copy is put back. Its epoch matches and its count is 6, so it passes. The vote is forgotten.

It takes two restores within one boot, and 6,000 simulated seeds had not met it. The mark now also
holds the count of the write under way, and a starting process counts on from there. The old design
is the variant `WITHOUT_FRESH_COUNTS`.

## Each rule is needed

| without | replicas | crashes | states until the violation |
|---|---|---|---|
| any recovery | 3 | 1 | 16 |
| copying the log | 3 | 1 | 1,463 |
| marking the term as voted | 3 | 1 | 275 |
| leaving itself out of its quorum | 3 | 1 | 1,326 |
| waiting when most disks are empty | 3 | 2 | 20,209 |
| keeping a log that already has a snapshot's last entry | 3 | 0 | 751 |
| incarnations | 5 | 1 | 28,194 |
| learning the incarnation from a quorum | 5 | 2 | 5,190,566 |
| leaving recovering replicas out of the quorum | 5 | 2 | 1,198,813 |
| taking the members from the best log heard | 3 growing to 5 | 1 | 500,754 |
| the leap to a new term at a vouch | 3 | 1 | 9,093 |
| refusing a late snapshot from before a vouch | 3 | 1 | 636,869 |
| standing for election after refusing a worse log | 4 shrinking to 3 | 0 | 15 |
| the mark's epoch | 1 | | 6,680 |
| the mark's count | 1 | | 439 |
| fresh counts | 1 | | 8,189 |
| marking before sending | 1 | | 392 |

One rule is not in this table: a candidate ignores votes that were cast for its earlier incarnation.
Without it, three replicas showed no violation, and a search of five was stopped after 13 million
states. It stays, and `tests/store/test_races.py` holds it.

## Wrong turns

- Two "violations" were the model's own. A candidate's log grew by a snapshot
  and overran its array, and a count wrapped at 255 because restarts were unbounded. The script now
  takes no array overrun as a counterexample, and no search that ran out of depth or memory as a pass.
- Depth-first search spent 17 million states missing the violation for the best log's members. It
  needs two changes of members to commit first, and the search kept crashing replicas before that.
  `CALM_UNTIL` holds faults back until a given entry commits, and found it in 9 s. It is used only
  for variants that must break, never for a search that must hold.
