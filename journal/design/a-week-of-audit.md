# A week of audit trail

**Decision.** A node compresses the audit files that it used to delete, and keeps them for a week. The newest stay plain, so log shippers need no change.

## The problem

The files that a node kept held about an hour at the hottest site's 60 launches a second. This is what such a node writes in a week, from 20 s on real processes:

| GiB | Plain | zstd, level 3 | Level 9 | The cap |
|---|---|---|---|---|
| Tenants' entries | 10.5 | 0.9 | 0.8 | 4 |
| Their receipts | 35.2 | 2.5 | 2.2 | 4 |

That load's servers all had one name, so real entries will compress less well.

## The options

| Option | Result |
|---|---|
| More plain files | 46 GiB on the disk of the store's log. |
| **Compress, and bound by age, size and free space** | Chosen. A quiet site never fills its plain files, and pays nothing. |
| An index of each file's ids | Not built. It would make a search of a whole week quick. |

A node must answer a search in 3 s, so it scans 320 MB and says how far back it got. The search then goes on in rounds, as it already did for a full page. A packed file's name has its first entry's time, so `--before` opens no later file.

## What is left

A search that finds little reads the whole week, in about 110 rounds at such a site. That has not been timed. The command waits for it, but the API's ten seconds would end first, and it then names the group as unavailable.
