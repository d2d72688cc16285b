# Homes move by hash slot, and the heir does the work

**Decision.** Names and ids fall in about 1,024 slots. A region that is told to take slots, the *heir*, first makes sure that their old home decides nothing more that
counts. It then takes their deposited rows, logs their directory records again as its own, logs a `Handover`, and opens the slots once that is confirmed
(`directory/moves/`). A planned move and the takeover of a lost region differ only in the first step.

**Result.** A later region takes its share, a region retires, and a lost one is replaced with no backup. [The reference](../../docs/reference/homes.md) says what each needs.

## The problem

Only founding regions were homes. A fleet that began with one had a central database for good, and a lost region froze its projects until somebody found a backup and new machines.

## The unit that moves

Only the last option was built. The others were given up on the arguments here.

| Option | Why not |
|---|---|
| Move a whole Raft group onto other machines | It needs new processes, and a fleet with one founder could never split. |
| Let a region host several of today's logs | Copies and tokens would need no change. But the number of logs is fixed at the founding, and each costs every site a cursor in every poll and a tick. |
| Slots, with the heir beginning an epoch as if it had been restored | It reuses the most code. But every move would stop the heir's own projects until all other regions had answered. It stayed as the fallback for lost deposits. |
| **Slots, with only those slots closed** | Chosen. |

The count of slots is a multiple of the founders' number, so every record of 0.6.0 keeps its home with no migration. New ids are drawn in their owner's slot. Older ones share only its
region, so a move can part a credential from its user. Such a credential no longer dates its tokens, and its home follows the user's deletion or disabling as it does a lost role.

## Where the table lives

I first meant to put it in the fleet map. But a group's entry is itself homed by hash, perhaps at the lost region, and it reaches a copy in no order with the records that it speaks of.
A `Handover` is in the heir's log, after those records. The old home logs one too, so a site that asks it about a missing record learns that it must ask the heir as well.

## Sequences

Tokens and plans compare sequences, and a region that is only cut goes on numbering by its clock. So a sequence's top 11 bits are now the *term* of its region's latest move. A copy ignores
an entry from an earlier term than its record or its slot has. The heir ends with a purge, as a restore does, which removes whatever the old home told a few sites and never confirmed.
The price is a limit of about 2,000 moves. A ledger's notices are ordered by its store's revisions, so a moved ledger keeps a lead to add to them.

## Stopping the old home

One that works stores a `Closure` for each slot, and answers only once its trustees have it, so no restore reopens them. A lost one is fenced at the groups whose copies make its decisions count:
every other region, most of its housing sites, and enough of its trustees. Each group's copy is read only after its fence. A fence also ends any rival move at that region, so two
operators cannot make two heirs.

All of a lost region's slots go to one heir. With two, one might find an unconfirmed record that the other, which settles its name, had not.

## On real processes

Each figure is from one run on four shared cores, and includes starting the command.

| Run | Result |
|---|---|
| `rehome` of one region of three, with nine sites | 3.7 s |
| `balance` of 600 projects from one region to two, while six clients made projects | 5.3 s. All 126 calls succeeded, and the slowest took 6.4 s. |

Nothing larger was measured. The 1,500 projects that one planned move may carry are a guess from that second row.

## What was checked

`verification/homes` has one slot, three sites, two rival heirs, an old home that keeps running, and a restore of either end. It holds in 1.5 million states, and each of eight rules breaks
it when taken away. A larger size did not finish in ten minutes. The model's first failure was its own: it took a late acknowledgement for a second gift.

`python -m simulation --scenario homes` and `tests/directory/test_moves.py` run the real commands. They found these:

- **A project got 17 servers under a limit of 9.** A region gave slots away and was lost before it had cleared their rows. Its heir took the whole copy, and so overwrote a ledger that had
  since minted. The model has one slot, and could not show that. The heir now takes only the rows of the slots that it takes.
- A site followed a move to the heir, and then waited for the *old* home to confirm the record. It answered 404 for a confirmed key pair.
- A closure had one row for each slot, and a repeat rewrote them all. A rebooted giver then never finished filling its trustees' copies. It is now one row.
- With the simulator's smallest limits, a trustee's copy was out of date before it was filled, and never counted again. A filled copy now counts at once, and an heir waits for it without beginning again.
- A site that had room for only part of a batch still paused as if it were level, so with those limits it took a minute to copy a move.
- A region that rebooted during a takeover waited for the lost region, which waited for it. The command now tells every region to give the lost one up.
- A site that had joined another region got 403 from a relay that had not heard. That is now a reason to try another way.
- A lost heir left its giver's slots closed, and the entry that would retire the heir was homed in one of them. A `Handover` now names the regions that were lost, and that frees the slots.

## A lost region changed a record that its heir had taken

Seed 2499 of `homes` left two sites without a confirmed key pair. We first suspected the keepers that pass on a silent home's changes, but a trace of every write to that record showed an
older fault. A region that had been declared lost still ran, and copied its heir's entry for the key pair 0.7 s before the `Handover`. In between it took a tenant's deletion, which got 504
and never counted, but which replaced the heir's entry in its own copy. It then listed the heir's survivors for its sites without the key pair, and they dropped it for good.

A home now refuses to change a record for which it holds another region's entry from a later term (`log.is_taken_over`). A cascade skips such a record, since a refusal there would stop the
copying. The other option, which was not built, was that a lost region lists no survivors. That would leave its copy of the heir's log an entry short, and would delay its sites' sweep after
every re-home.
