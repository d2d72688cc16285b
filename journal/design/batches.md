# A follower's writes in batches

**Superseded** by [parties](parties.md), which share the request id and the log entry too.

A follower that forwards more than 250 writes a second sends those of 4 ms in one call. Each write keeps its own log
entry. By itself this took 4-9% off the leader's CPU for a server's life, at 750 to 1,200 launches a second.

## The problem

One core bounds a site's writes. In a profile of real processes at 800 launches a second, with clients only at the
followers, a life cost the leader 961 µs on a crowded machine:

| Part | µs |
|---|---|
| The bodies of a launch, a delete and two reports | 353 |
| TLS, calls and the event loop | 280 |
| Agents' sessions | 108 |
| Applying, with audit receipts | 78 |
| The frame around each transaction | 65 |
| Raft, trimming, snapshots and the rest | 77 |

The second row is shared between forwarded writes and [agents](couriers.md).

## The options

**One log entry for a batch.** A prototype of this took 22% off a saturated leader, but skipped admission and charges. It
gives a batch one id, one deadline and one revision. Idempotency keys need revisions of their own, each audit receipt
needs a place in the entry, and a follower of 0.6.0 must still read the log. It was not built again.

**One call for a batch, and an entry for each write.** This was chosen, since no format changes and no rule has a second
version. The leader hands each write to the same `submit` as before, in its own project's name.

| Danger | How it is met |
|---|---|
| Deadlines | The call carries the latest, and each write says how much sooner its own is. |
| A parked launch would hold up the answer | The answer says only that it was taken. The follower asks again alone, under the same id. A refusal of that second call proves nothing, so it counts as unknown. |
| A paced project would escape its pace | The leader does not take its writes from a batch. |
| A leader of 0.6.0 | It refuses the call. The follower sends each write alone for 2 s. |
| An answer too large for a frame | A write whose attempt went unanswered is never batched again. |

## Measurements

| Method | Without | With |
|---|---|---|
| `benchmarks.lives --agent-a-host --per-s 1200`, both at once on one core, three times. It has no TLS. | 747, 793, 802 µs | 698, 724, 766 µs |
| Real processes at 750 a second, switched every 0.4 s for 30 s: the leader | 842 µs | 806 µs |
| The same: both followers | 1,143 µs | 1,064 µs |
| The same, switched every 2.5 s, six spans each: the leader's mean; median | 955; 822 µs | 902; 887 µs |

## What failed

- Separate labs, run in turn, showed nothing. Unchanged code cost from 777 to 1,159 µs within a quarter of an hour, as
  other work shared the cores. Two versions at once on one core, or one lab switched quickly, were steadier.
- A budget of calls alone left two writes in five unbatched. A busy follower reads its clients in clumps, and the budget
  refilled between them. It now keeps batching for 50 ms after any batch of three. The figures above are from before
  that, and its own gain was not measured.
- I expected more. A busy TLS link already joined the frames of one turn, and at these rates a batch holds only about
  four writes.

## What is left

[Prepared writes](prepared-writes.md) have since been built.

The profile is flat, and half of it is transactions' bodies and their frame. The largest single function, `Reads.get`, has
5%. The search for a spare address took 2% in two profiles, and is now skipped when that table is empty. Only moving the
bodies to workers can halve the rest. A prepared transaction can travel as one more field of `Batched`, and a write that
the leader doubts already has what it needs to run there.

`experiments/leader_profile/show.py` divides the leader's time by job under the whole mix of calls. At 330 launches a
second on four crowded cores, with one worker at each node, a life cost 1,304 µs. Bodies and their frame took 481, TLS,
calls and the event loop 349, agents' sessions 108, Raft 104, applying 90 and its worker 81. That is one run, and a leader
with more workers will differ.
