# Forgetting the directory's deletions

*The list of survivors, and purges, are superseded by [a sweep in pages](swept-in-pages.md).*

**Decision.** A region drops a deletion from its logs after 15 to 30 minutes, and waits for nobody. A group that may have missed one is
sent the sequences of the older entries that survive, and drops every other record of that age.

**Result.** In a soak that makes and deletes a project every five seconds, the region's tables level off, and so do the sites', which hold the
[idempotency keys](keys-belong-to-a-site.md). These are kB over all replicas, from `python -m simulation.leaks --minutes 96 --users 2 --passing-projects --small-caches`.

| Minute | 12 | 24 | 36 | 48 | 60 | 72 | 84 | 96 |
|---|---|---|---|---|---|---|---|---|
| The region, 0.4.0 | 1,607 | 2,263 | 3,330 | 3,974 | 4,601 | 5,229 | 6,780 | 7,445 |
| The region, now | 881 | 1,700 | 1,561 | 1,409 | 1,247 | 1,846 | 1,695 | 1,550 |
| The sites, 0.4.0 | 1,680 | 2,093 | 2,152 | 2,234 | 1,939 | 2,093 | 2,206 | 2,543 |
| The sites, now | 1,414 | 1,482 | 1,407 | 1,453 | 1,351 | 1,423 | 1,325 | 1,413 |

The soak's whole memory still rose from 57 to 62 MB in its second half, as feeds and kept pages went on filling toward their own limits.

## The problem

The directory's log keeps the last change to each record. That let any copy catch up from any region after any time away, but
it kept an entry for every project, user, grant and revoked token that had ever existed, at every region.

| option | why not |
|---|---|
| Trim what every site has acknowledged | Among 300 sites one is always cut, so nothing would be trimmed. |
| Log every record again and purge the rest, as a restore does | Every site fetches the whole directory at each trim, and a key pair's `id` is its sequence, which would change. |
| Have a late copy start again from nothing | It could not check a token meanwhile. |
| Send the survivors to late copies only | Chosen. A connected site pays one byte for each region in a poll. |

## Why it is safe

- **A copy remembers that it may have skipped deletions.** It can take its first batch from a region that has trimmed and its
  last from one that has not. So the floor is stored and travels in its cursor, and it is not settled past the floor until some region has named the survivors.
- **Survivors come only with a last batch.** A record that changed after the floor is missing from them too, and before the
  copy has that change it would look deleted.
- **Survivors are named by a hash of their keys.** Their sequences were tried first. But a copy that takes its first batch from one region
  and its last from another that lags can hold an older version than either, and so dropped a project that lived.
- **An absent record's version is the floor, and not 0.** A claim on a name is fenced by its owner's version, which must never fall.
- **A last batch moves the copy to the log's end,** even if no entry is left there. We missed this, and a restored region asked for the rest
  for ever. The simulator found it, and `test_a_copy_reaches_the_end_of_a_log_whose_last_entry_was_trimmed` holds it.
- **Purges stay.** There is one for each restore, and other regions keep the entries that it cancels.
- **A reader from 0.4.0 is refused** once it is behind the floor, as it would ignore the survivors and keep a deleted user.

The list costs nine bytes for each record of that region, and the copy then reads its whole directory in one transaction, as
it does after a restore. A new site pays that once for each region that has trimmed.

A claim on a name in another region than its owner's still stays until a rival challenges it. Only a rename, or a flavor with a chosen id, makes one.
