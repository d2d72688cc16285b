# A mapper that refuses, against ROME's that pretends

**Decision.** A thin mapper lies over the store. A query must be answered by one range or it raises, rows are arrays,
and indexes are sparse.

**Result.** It took about 600 lines, no call costs more than it looks, and a launch writes five keys.

## The problem

Nova's code is written against SQL, and ROME kept that interface over a key-value store. Its queries fetched
whole tables unless an id matched, `limit()` did nothing, indexes were written after the row and never pruned,
and locks were accepted and ignored. Its best published rate was 2.2 launches/s. We wanted typed records and
queries, without any call that costs more than it looks or does less than it says.

## Options

| Option | Why not, or why |
|---|---|
| SQLAlchemy over the store, as ROME | Its interface promises joins, locks and arbitrary filters, and most of them would be a hidden scan. Not built. |
| SQLite as each replica's state | Transactions must read writes that are still in flight and drop them on a lost election, and the log must hold plain puts and deletes. Not built as a state machine; as a log it is measured in [store-files.md](store-files.md). |
| Raw keys in every service | Each service would write its own index upkeep, which is where ROME's stale entries came from. |
| A thin mapper after FoundationDB's Record Layer | Chosen. About 600 lines. |

## What we chose, and why

- **`where` must be answered by one range.** Anything else raises. Filtering in Python has its own name, `keep`,
  so a reader of the call sees that rows are read and dropped.
- **No locks in the interface.** Transactions are serial at the leader, so there is nothing to ignore.
- **Rows are arrays, not maps.** They carry no field names, and a newer version's extra fields are simply the tail.
  Noticing a tail costs one look at the array's header, so an ordinary rewrite pays nothing for it.
- **Indexes are sparse.** Most claims have no server group, so most launches write no index entry. The price is a
  rule in the planner: an index with an optional field may serve only a query that names that field, or rows would
  go missing without a word.

## What we guessed wrong

We expected `Server` to need indexes by project, host and creation time, and designed for that. It has none. Its
id begins with its creation time, claims are keyed by host, and listings have their own index. A launch writes five
keys.

The property tests against SQLite passed on their first run, so they found no bug; they remain as the guard on the
planner's range arithmetic.
