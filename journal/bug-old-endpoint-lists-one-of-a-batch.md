# Open: during an upgrade, an endpoint lists one server of a large batch that it forwarded

**Found by** a model, testing mixed versions on real processes.

**How it shows.** A site of 0.5.0 forwards a batch with 2 to 4 MiB of rows to an upgraded one. The launch gets 202, and that
endpoint's next listing has 1 of its 300 servers. Nothing is lost, and the rest are listed once the index has them.

**Cause.** From 2 MiB of rows on, `Launched.compact` moves all but the first to a field that 0.5.0 ignores. Without that, a batch
whose rows do not fit twice in a log entry gets 413 ([the entry](bug-quota-refuses-what-fits.md)).

**Not tried.** Compacting only an answer that would not fit. 0.5.0 would still list one server of a batch which it used to refuse.

**Test.** `test_an_endpoint_that_reads_answers_as_the_last_release_did_lists_its_batch` in `tests/listing/test_open_bugs.py`,
expected to fail. It runs today's code, with 0.5.0's reading of the answer.
