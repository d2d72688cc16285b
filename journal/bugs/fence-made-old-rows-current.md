# A fence after a restore made the backup's rows pass for current

**Fixed for reads and edits of one server. Open for listings and keys.** Found by a model, reading the release's stated limits and then trying them on real processes.

A site was restored with one host off, and that host was fenced as the 503 advised. A renamed server then read with its old name and an age of 0, and a
newer one got 404. Both came back with the host.

The site took a fence for having heard the host. `holder_of_later_record` in `compute/site/settings.py` now names a host that may know more of a server, fenced or not, and
reads, edits and tenants' deletes get 503 while there is one. An unknown id gets 503 too, unless its delete is on record or it was made over an hour after the restore.
The cost is availability: those calls fail until the host returns, or the operator evacuates and removes it. Launches and other servers go on.

Tests: `tests/compute/test_restored_reads.py`. Four tests had asserted the old answer, and now require the refusal.

## What is open

Listings still have the backup's rows once the host is fenced, and a repeat of a key that only that host knows makes a second server. Refusing either would
stop the whole site's listings or keyed launches for one host, so it was not tried. Rows could be marked one by one, and keys could go to other hosts as deletes do.
`test_no_listing_gives_a_fenced_hosts_old_row_as_current` and `test_a_key_that_only_a_fenced_host_knows_makes_no_second_server` are expected to fail.
