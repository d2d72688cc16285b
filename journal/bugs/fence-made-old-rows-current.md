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

## Servers and keys that only fenced hosts know

Only the restored site refused `complete=true`. It now tells the index, by a name that no host has among the statuses of its hosts, so every site refuses a complete listing that covers it.
The cost is that of a cut site, and lasts until the host returns or is removed. `tests/compute/test_restored_listings.py` shows it.

A note goes to three hosts, so while three are unheard the site takes no key for new, and gives out no aggregate's id. Launches with no key go on.
`test_no_key_counts_as_new_while_three_fenced_hosts_are_unheard` shows it.

## What is open

- A listing without `complete=true` lacks that host's newer servers, and does not name the site. Naming it would show all the site's servers as `UNKNOWN`.
  `test_a_listing_has_a_fenced_hosts_newer_server_or_names_its_site` is expected to fail.
- A key still makes a twin if the site was lost within half a second of the launch, and its server's host is fenced. The last case of the key's test is expected to fail.
  In one history only that host has the key, and in the other the key is new. Every machine that answers holds the same in both.
  So a fix must either refuse every keyed launch while any fenced host is unheard, or hold each keyed boot until other hosts have saved its note. We built neither.

**A second reader's verdict on the twin: a design can mend it.** The two histories look alike only because the guest boots before its key's note goes out, and either fix above ends the twin.
Holding the boot is the cheaper: it adds a round trip to three agents to each keyed boot, and the 202 need not wait. Where no other host is in reach, the boot must wait for one, or take the old risk.
