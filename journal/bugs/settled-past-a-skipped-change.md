# A copy of the directory counted as settled past a change that it had skipped

This is open. For a moment, a site that is catching up can answer from an older version of a record than its position claims.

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

No fix has been tried. The likely one has each partial batch state its source's end, keeps the greatest in `LogPosition`, and
settles only at a source that is settled that far. A slower source must then hold the poll, or the reader would ask it in a
tight loop. Batches from 0.6.0 state no end.
