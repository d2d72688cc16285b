# One file for each kind of step

**Decision.** Each kind of step has a file in `compute/steps/`, with named stages and a table from a stage and an event to
what follows. A move stores its stage. A stage orders one operation, whose properties tell an agent what to do.

**Result.** No reply changed in 5,043 requests, and 90 simulator seeds sent the same bytes as before. Writing the tables
out found [one bug](../bugs/restore-of-a-half-lost-revert.md). The code is longer, not shorter: see the last section.

## The problem

`compute/progress.py` had 654 lines, and every kind of step shared its `succeeded` and `failed`. Those two worked out
where a move stood from its task, three flags, which end had reported and how many claims were left. Four of Nova's
tasks stood for nine situations. The libvirt driver then worked out what to do from the same task names. Live migration
shows a single task throughout, so it could not have been added in that way at all.

## Where the stage is stored

A leader of 0.6.0 may take turns with a newer one during an upgrade, so either must be able to follow the other.

| Option | What happens | |
|---|---|---|
| A new field of `Server` | An old leader carries unknown fields of a row through unchanged. So it would advance the move and leave a stale stage, which looks like a true one. It also adds a field to every launch | No |
| A row of its own | It goes stale in the same way, and is one more write for each step | No |
| A field of `Move` | An old leader drops unknown fields of a nested struct. So the stage is either true or missing | **Chosen** |

A step with one stage has no move, and its task already names that stage. So a launch writes what it always wrote.

The first plan was a migration that a new leader runs once over all servers. It would have had to run after every
election, in case an old leader had served meanwhile, and would read every server before the site could answer. Instead
`steps/upgrade.py` derives a missing stage when it is next needed. The task, `goes_back` and `confirms_itself` are still
written, as an old leader reads them. `has_died` stays, since it is a fact about the guest and not a stage.

## How an agent is told

| Option | What happens | |
|---|---|---|
| A new field of `Guest`, beside the task | Old agents and old leaders drop it, and four places compare a stored guest with an instruction. Each would have to fill it in first, from the task. It also lengthens every claim | No |
| The task field holds an operation's code | The codes are spelt as the strings that 0.6.0 sends, so nothing changes between machines. A stage chooses its operation, whatever task it shows | **Chosen** |

An agent refuses a code that it does not know. Before, it would only have set the guest's power and reported success.

## How it was checked

The simulator's digest is a checksum of every frame that any process sends. For the comparison, the new code was made to
store each move as 0.6.0 does, with no stage. That also runs the derivation at every event.

| Check | Result |
|---|---|
| 60 seeds of `guests` and 30 of `disks`, against the parent commit | The same digests. They fired 33 pairs of stage and event, 3 to 401 times each |
| In those seeds, the stored stage against the derived one, at every write of a move | Always equal |
| `python -m compatibility.replies`, against the parent | No difference in seven scenes |
| Real processes of both releases, with the lead passed at each stage (`tests/operations/test_moves_in_upgrade.py`) | Passes, with an old agent and with a new one |

The commits that then moved the agent, the libvirt driver and the restore's rule onto the tables and operations were
compared in the same way, with 66 and 30 seeds. One digest differed, and the parent gave both values for that seed,
depending on whether it ran in a forked worker.

Those seeds never paused or suspended a guest, and never met a revert that 0.5.0 began.

## What it cost

The aim was fewer lines, and that was missed. The four files that were replaced had 924 lines, and `steps/` had 1,237
when it landed. The logic is about as long as it was. The difference is thirteen sets of imports, the tables, and the
derivation, which can be deleted once no stored move can lack a stage.
