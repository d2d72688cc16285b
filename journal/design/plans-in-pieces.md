# Storing and sending a plan in pieces

[A later entry](cheap-edits.md) changed where pieces end, and split the directory's record.

**Decision.** A project's plan is cut into pieces of about 16 entries, each named by its content. The region stores one row a piece, and one
row that names them. A site or an endpoint says which pieces it holds, and is sent the rest, compressed, at most 32 kB at a time.

## The problem

Each edit wrote the whole plan, up to 512 kB, to the region's replicas and trustees, and sent it in the reply and to every joined site. A far
link with 1% loss carries about 70 kB a second, and a site gave a transfer up after 3 s and began again
([the bug](../bugs/whole-plans-choked-a-region.md)).

## Options

Only the last was built, so the others have no figures.

| option | verdict |
|---|---|
| Compress the whole plan | An edit would still cost the plan's size, and random descriptions hardly shrink. |
| A base and a chain of differences | Compaction writes the whole plan at once. A site that is further behind than the chain needs a second way of sending. |
| One row for each item | A restored region takes its rows back one by one, and keeps those of its own that are later. That would revive a deleted item beside a later one. Sites would also need tombstones. |
| **Pieces named by their content** | Chosen. One row still decides what the plan is. A transfer needs no history at the region, so it resumes across elections, restores and cuts. |

A piece ends after an entry whose id hashes to 0 of 16, so an insertion or a deletion moves no other boundary.

The answer to an edit must bring its endpoint to that very version, since the reply's rows and the confirmation use it. Fetching the rest
afterwards could meet a later version. So the region refuses an edit, before it writes, if the endpoint lacks more than one parcel. The
endpoint fetches, and sends it again.

A site takes its plan and its blocks in one transaction. So an answer that leaves the plan incomplete is treated as lost, and only its pieces are kept.

## What it costs, and what remains

- An endpoint's first edit of a plan of over 32 kB takes two more round trips.
- The directory's record of the plan still has 8 bytes for each item, and goes to every site at each edit. Those marks are what lets a region
  that has lost everything trust sites' copies rule by rule. They are counted when the project is [paced](bulky-changes.md).
- Deleting a group whose rules are spread through the plan rewrites every piece that had one.
- A site stores its copy whole, which crosses only its own LAN. At first it also sent it whole to a region that had lost its trustees' copies,
  which [was a mistake](../bugs/large-plans-never-returned-from-a-far-site.md).
- A plan that 0.7.0 stored is cut at its first edit after the upgrade has ended.
