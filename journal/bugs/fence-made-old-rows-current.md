# A fence after a restore made the backup's rows pass for current

**Fixed.** The case at the end, and the refusals below, went when [sites began to replay their archives](../design/replaying.md). Found by a model, reading the release's stated limits and then trying them on real processes.

A site was restored with one host off, and that host was fenced as the 503 advised. A renamed server then read with its old name and an age of 0, and a
newer one got 404. Both came back with the host.

The site took a fence for having heard the host. `holder_of_later_record` in `compute/site/settings.py` now names a host that may know more of a server, fenced or not, and
reads, edits and tenants' deletes get 503 while there is one. An unknown id gets 503 too, unless its delete is on record or it was made over an hour after the restore.
The cost is availability: those calls fail until the host returns, or the operator evacuates and removes it. Launches and other servers go on.

Tests: `tests/compute/test_restored_reads.py`. Four tests had asserted the old answer, and now require the refusal.

## Listings and keys

Listings still had the backup's rows, and a repeat of a key that only that host knew made a second server. Refusing would stop the whole site's listings for one host.

So each such server now has a mark, which every site's listing shows as `UNKNOWN`. It is a special value of `silent_host`, as a new field would lengthen every row.
And each key [goes to three hosts](../design/notes-for-a-restore.md), and is not swept while an unheard host may have its server.

`test_no_listing_gives_a_fenced_hosts_old_row_as_current` and `test_the_key_of_a_fenced_hosts_server_makes_no_second_one` show both.

## Servers and keys that only fenced hosts know

Only the restored site refused `complete=true`. It now tells the index, by a name that no host has among the statuses of its hosts, so every site refuses a complete listing that covers it.
The cost is that of a cut site, and lasts until the host returns or is removed. `tests/compute/test_restored_listings.py` shows it.

A note goes to three hosts, so while three are unheard the site gives out no aggregate's id.

## A key that only its server's host has

A guest boots up to half a second before its key's note goes out. If the site was lost then, and that host was fenced, a repeat made a twin. Every machine that answers holds the same as for a new key.

| Option | Why not, or why |
|---|---|
| Hold each keyed boot until two other hosts have saved its note | A second reader proposed it. Every keyed boot would wait for the timer, or wake more agents. A launch that got 202 in that time would be lost with the site, where its host now brings it back. A lone host could boot nothing. |
| Send the note with the boot | It wakes three more agents for each launch, and only narrows the time. |
| Take no key for new while any host is unheard | Chosen. It costs nothing until a site is restored without a host. |

Neither of the first two was built. The site also no longer says that an attempt never landed there, which let a repeat with no zone make its twin at another site.
It names no room to a keyed search, as the key could then go nowhere else.

**Cost.** Until that host returns or is removed, a launch with a key that the site does not know gets 503 if it names that site, or enters there with no zone. Launches with no key go on.

`tests/compute/test_restored_keys.py` shows it.

## What is open

A listing without `complete=true` lacks that host's newer servers, and does not name the site. Naming it would show all the site's servers as `UNKNOWN`.
`test_a_listing_has_a_fenced_hosts_newer_server_or_names_its_site` is expected to fail.
