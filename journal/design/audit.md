# An audit trail that a launch does not wait for

*The batches are superseded by [writing each entry before its reply](../bugs/crash-lost-audit-entries.md).*

**Decision.** Audit entries go to a list that a thread writes every 5 s, outside the transaction. Admins' and operators'
entries are synced at once.

**Result.** A lab uses 0.8% more CPU with the trail (-0.9 to 4.5 in six pairs). A killed process can lose up to 5 s of
tenants' entries.

The trail and the metrics are always on, and nodes are mostly asleep, so each request runs on a cold
cache. On the test machine that makes a Python call cost about 5 µs and a `logging` record over 100.

## Where entries go

| | for | against |
|---|---|---|
| in the transaction | as durable as the change | replicated three times and held in every replica's memory; misses refusals, and orders to a machine |
| a log record for each change | no new files | a record and a write on the event loop for each change; nothing to search remotely |
| **a list, written in batches by a thread** | one append | a killed process loses its last batch; one disk |

Only the third was built. A living server's actions are in the store anyway, with their request ids
and users, so what a kill can lose for good is up to 5 s of tenants' other entries. Admins' and
operators' entries are rare, and are written and synced at once.

## What it costs

The first version counted each request straight into its histogram, made a `NamedTuple` for each
change, and wrote every 2 s. It looked free, and was not: beside a lab with the hooks cut out, it
took more CPU in all six pairs of runs. Timers inside the nodes showed where.

| six sites at the peak's rates | first version | now |
|---|---|---|
| recording a read | 17 µs | 8 µs |
| recording a change | 33 µs | 20 µs |
| making its entry, later | 35 µs | 20 µs |
| batches a second, 18 nodes | 8.9 | 3.5 |
| cores, against the lab beside it (six pairs) | +3.8% (1.5 to 7.4) | +0.8% (-0.9 to 4.5) |

Now a request appends one tuple, and 256 of them are added up together while the code is warm. The
batch is written every 5 s, by a timer that the first entry arms, so an idle node has none. The batching and the
longer timer were not measured apart. The two columns are from different seeds on an overloaded machine. Launch p99 was lower with the trail in five
pairs of the first series and two of the second, which is to say that these runs cannot see it.

## The request id

A context variable is the usual carrier, but asyncio copies it into every task, timer and reader that
a request happens to start. Here those are long-lived (a dialled connection, a pooled worker), and
would stamp later, unrelated work with a dead request's id. So the gateway keeps the id under its
task, and the store looks it up only when a write leaves for another group. Background writes have no
id, which is also how the home knows to leave them out of its trail. Reads carry none.

## Secrets

A list of fields to hide fails silently on the day that someone adds a field, or a client sends one
that the API refuses. So there is a list of fields to show. Metadata needed one more rule: its keys
are the user's, and `{"metadata": {"name": ...}}` would have passed for a name.
