# A restore billed a resize that had been reverted

**Fixed.** Found by a model, testing restores on real processes.

A backup caught a resize between hosts, which was then reverted. After the restore, a report said that it was complete, and gave 249 vCPU-seconds for 39.

The move's empty end was heard first. That ended the move, and with it a span of the large flavor that ran until the present. The other host's true spans
were older, so they were ignored.

A span that reaches past the restore is now a guess, which a host's account replaces (`_guesses` in `compute/usage/meter.py`). That holds for a guest that the
server follows, and for a recalled delete. Metering nothing until every host is heard would not do, as work goes on while a fenced host is away.

Test: `test_a_resize_that_was_reverted_since_the_backup_counts_until_then` in `tests/compute/test_restored_usage.py`.
