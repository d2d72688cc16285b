# A fence after a restore made the backup's rows pass for current

**Fixed, but for the cases at the end.** Found by a model, reading the release's stated limits and then trying them on real processes.

A site was restored with one host off, and that host was fenced as the 503 advised. A renamed server then read with its old name and an age of 0, and a
newer one got 404. Both came back with the host.

The site took a fence for having heard the host. `holder_of_later_record` in `compute/site/settings.py` now names a host that may know more of a server, fenced or not, and
reads, edits and tenants' deletes get 503 while there is one. An unknown id gets 503 too, unless its delete is on record or it was made over an hour after the restore.
The cost is availability: those calls fail until the host returns, or the operator evacuates and removes it. Launches and other servers go on.

Tests: `tests/compute/test_restored_reads.py`. Four tests had asserted the old answer, and now require the refusal.

## Listings and keys

Listings still had the backup's rows, and a repeat of a key that only that host knew made a second server. Refusing either would stop the whole site's listings or keyed launches for one host.

So each such server now has a mark, which every site's listing shows as `UNKNOWN`. It is a special value of `silent_host`, as a new field would lengthen every row.
And each key [goes to three hosts](../design/notes-for-a-restore.md), and is not swept while an unheard host may have its server.

`test_no_listing_gives_a_fenced_hosts_old_row_as_current` and `test_the_key_of_a_fenced_hosts_server_makes_no_second_one` show both. The second now lets the site run for a second after the launch, in which the note goes out.

## What is open

- Listings lack that host's newer servers, and only the restored site refuses `complete=true` for that.
- A key still makes a twin if its server's host and the three with its note are all fenced, or if the site was lost within half a second of the launch.

`test_no_other_site_calls_a_listing_without_a_fenced_hosts_server_complete` and the last case of the key's test are expected to fail.
