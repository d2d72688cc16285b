# Batches are bounded by bytes

**Decision.** Every batch is cut by the bytes that its items write, at 2 MiB, and not by a count.

**Result.** Large metadata can no longer wedge a site, and an ordinary burst is still one commit. The doctor names an
instruction that is two minutes old.

## The problem

An agent sent up to 256 reports at once, and the leader took them in one transaction. A report is
60 bytes, but taking it rewrites the server's record. With the 128 metadata items that the API
permits, 256 of those pass the 8 MiB that a transaction may write. The leader ended the session, the
agent attached again and sent the same batch, and so on for ever. Other tenants' deletes were in the
same batch. `skerry doctor` found nothing, because every record agreed with every other.

Lengths are counted in characters, so a server's metadata can take 165 KB. A flavor's extra specs can
take as much again, and they are copied into the server and into each instruction for its guest.

## Where else

`tests/compute/test_largest_records.py` has a story for each of the first six. Those for reports,
instructions, attaching, fencing and draining were run before the fix, and failed.

| batch | its bound was | what could fail | now |
|---|---|---|---|
| Reports | 256 | The transaction, for ever | The leader takes them in as many transactions as they need |
| Instructions, on the feed or at attaching | none | The 16 MiB frame, for ever | They wait in the session, the latest for each guest, and each reply takes a batch |
| A host's inventory, and its comparison | none | The frame and the transaction | The inventory has no extra specs, and is compared in batches |
| A fence | none | 413, so a dead host could not be fenced | The fence writes off one batch of tasks, and the leader's upkeep the rest within 10 s |
| A drain or evacuation | 16 servers | The transaction | 16 or a batch, until none is left |
| A restored region's directory | 500 records | The transaction, for ever, with the region deciding nothing | A batch of records, or of names |
| Marking hosts down | none | The transaction, as a host carries its aggregates' metadata | A batch each round |

Raft's appends, snapshots, the directory's feed, listing pushes and pages, and the audit trail were
already cut by bytes, and keep their own loops. Quota notes, idempotency keys and the doctor's
pages have items of a small, fixed size.

Some changes must be atomic, and so cannot be cut: one launch of many servers, a change to an
aggregate or to a site's ratios, and the deletion of a project. If one is too large it gets 413, does
nothing and holds up nothing. The list of a site's hosts is still one reply, and a feed keeps its
last 2,048 changes in memory whatever their size.

## Options

- **A smaller count.** The largest server in mid-resize is about 660 KB, so the safe count is 12.
  That would make an ordinary burst of 256 reports cost 22 commits.
- **Halve the batch after each refusal.** It needs no sizes, but does the work several times, and a
  frame that is too large has no refusal to react to.
- **Let the agent cut its reports.** It does not know the size of the records that they rewrite.
- **Measure while working** (chosen). `until_full` yields items until their sizes add up to 2 MiB, and
  `Transaction.while_room` feeds it what each item wrote. The item that fills the batch is included,
  so there is always progress, and the other 6 MiB are room for that item. An ordinary burst is still
  one commit. Most simulated seeds shrink the batch to one item or to 1,500 bytes.

## The doctor

Every task waits for a report on some instruction, so a claim now records when it was instructed,
and the doctor names any that is two minutes old. The server's `updated_at` would have cost no field,
but a tenant who repeats a delete moves it.

## Why our checks missed it

The simulator shrank the product's limits to meet them early, but not this one, and its servers had
one metadata item. The bench and the chaos load use small servers too. The limit on a launch was
tested with large servers, but nothing followed them past the launch. A backlog of reports also
needs an agent that was away while many servers were made, and simulated quotas allowed 16.

One whole-fleet seed in ten now has the largest records, eight times the room and quota, and a flood
of 70 servers behind a stopped agent. Getting that to catch the planted bug took three tries:

- 35 servers with the largest flavor, during the storm, missed it in 200 seeds.
- 70, in most seeds with a plain flavor, caught it at seed 24 by *every task ends*. But traces showed
  the storm refusing most floods with 503, so the flood now comes just before the storm.
- Six seeds of seven then still passed, probably because tenants deleted enough servers for the batch
  to fit before the audit. So reports that overfill a transaction now count as a bug at once, which
  a node logs and a simulation fails on.
