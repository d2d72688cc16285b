# An edit of networks costs what it changes

**Decision.** A plan's pieces end by a hash that ids are not drawn for. The directory's record of a large plan is a small head and 32 parts. A project may
keep 80 kB of small edits on their way to the trustees, and only what goes past that is paced.

**Result.** In a simulated fleet of four sites, a project with 95 long-named groups and 890 rules added and deleted 80 rules, ten at a time through four
endpoints. An edit cost all links together 330 kB before, and 67 kB after. Before, 68 edits were paced and 7 got 429. Now none is.

## The problem

Terraform sends ten changes at a time, and fails at a 429. Within its default quotas, on an idle fleet, it got one. There were three causes.

1. A piece ended where an id's CRC-32 was a multiple of 16. But a project's ids are drawn to share its hash slot, which is their CRC-32 too. So either every
   item was a piece, or pieces ended only by size, and a deletion shifted every later one.
2. Each edit logged all the project's group names, and 8 bytes for each item, to every site of the fleet. That came to 22 kB.
3. Every byte was paced at the speed of the worst link, 40 kB a second. Even edits of 2 kB pass that at ten each quarter second.

## Options

| option | verdict |
|---|---|
| Raise the burst | It hides all three, and lets bulky edits fill a link for longer. |
| Let an endpoint merge the edits that come together | A prototype took a plan of 200 resources from 34 s to 19-25. We left it out. A write carries one request's audit receipt, so nine edits in ten would have none. |
| Log only the marks that were removed | A region that has lost its trustees needs the marks of all that remains, to trust a site's copy. |
| Name the directory's parts by their content, as pieces are | Each edit would leave a tombstone, and a reader in the middle of the log could lack a part that its head names. |
| **32 fixed parts, logged before their head** | Chosen. A site's parts can only be newer than its head, and each reader of them already copes with names that are ahead of its plan. A record under 1.5 kB stays whole. |
| **Count small edits only until the trustees have them** | Chosen. The answer waits for that anyway, so a client with ten under way cannot queue more than ten, however slow the link. |

The three were not timed apart. What the region was charged for one edit of that plan shows the first two: 1.3 to 2.8 kB for a deletion, and 5 to 11 kB for an
addition beside rules with 200 random characters each. The names alone were 20 kB before.

## What it costs

- A launch of a project with over about 150 items reads 33 small rows for its names, where it read one large one.
- Such a project's names are never sent ahead in a preview. Those over 2 kB never were.
- Both new forms wait for the upgrade's end. A plan's first edit after that sends all its pieces once, and is not paced.
- The region still decodes, checks and cuts the whole plan at each edit.
