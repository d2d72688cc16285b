# A copy of the directory counted as settled past a change that it had skipped

**Fixed.** Every batch says how far its source, or any of that source's own sources, had got. A copy keeps the greatest as its *horizon*, and
settles only at a source that is settled that far. Before, a site that was catching up could answer from an older version of a record than its
position claimed, and a restored region could lose a confirmed change.

Fleet seed 7101179 found it after a region's restore: a launch got 401, "its project was deleted or disabled", though
nobody had deleted the project. The rule that causes it is also in 0.6.0.

A log keeps one entry for each record, so an edit moves that entry to the end. The site took partial batches from a source
where the project's entry had moved from 490 to 496 or later, and so went from 489 to 491 without it. Its last batch came from a
source that had only reached 495, and still had the entry at 490, behind the site's cursor. The site took that source's word
that it was settled at 495. The restore's purge then deleted the project, as its copy was from before the restore. The next
batch from a source that is ahead brings the record back.

It needs a backlog of more than one batch, a record that is edited twice, and a change to a slower source. Without a restore, the
same steps leave a project enabled at a copy that claims to be past its disabling, which
`tests/directory/test_changed_sources.py` shows.

## The same skip lost a confirmed change

A restored region reads the furthest site first. If that site had skipped a record, the region's cursor was past the version that a slower site
held, even if that version had been confirmed. A test lost an image that had got 201 (`tests/operations/test_lagging_copies.py`).

The horizon alone would not do there, as the only source that had reached it is the one that was lost. So that region reads each source from where
it is settled, and takes any entry that is newer than its own. Sites cannot do the same: they keep no deletions, so an older entry could bring a
deleted record back. A region that is still restoring also passes on nothing of its own log.

## Wrong guesses

- We expected a slower source to need the horizon too, so as to hold the poll. The reader already pauses 0.4 s after a last batch, which is enough.
- At first a copy that could not settle also ignored the slower source's list of survivors. That list is true whatever the reader has skipped.

A source of 0.6.0 states no horizon, so the fault lasts until the regions are upgraded.
