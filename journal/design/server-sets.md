# Server sets

**Decision.** A set is one record of the directory. Each site's leader compares it with its own servers, and takes one step at a
time in a transaction that both counts and acts. Sites tell nobody anything: a set's status is read from the listing index.

## The problem

A tenant with a service at 100 sites had to send 100 launches, and to run its own program to replace servers. That program
stood outside the sites, so a cut site could replace nothing, though Skerry would have accepted the launch there.

## Who keeps the count

Only the last of these was built. The others fail by construction, so they have no figures.

| Option | Why not |
|---|---|
| The project's region launches at each site. | It cannot reach a cut site, and it decides from counts that are seconds old. |
| The site launches with one idempotency key for each place in the set. | A key outlives its server by ten minutes, so a replacement needs a new key, and so a stored counter. A restore takes that counter back. |
| The site counts its members in the launch's own transaction. | Chosen. A repeat, a late copy and a new leader's attempt all find the work done. |

The step is a procedure that the leader sends to itself, because only a procedure can be parked until quota rights arrive. It runs the
same function as a client's launch. A member's record names its set, so its host keeps that too, and a restored site gets its
members back by the adoption that it already waits for. Sets needed no recovery of their own.

## What may delete a server

The obvious rule is to treat a missing record as a deleted set, as server groups do, once the copy is past the set's creation. That
is true enough to drop a placement rule, but not to erase disks. A region that is restored without its sites loses the record, and
every copy then agrees that it is missing. So:

- A deleted set stays as a record that says so. A project keeps its last 100, which bounds what a tenant can store at every site.
- A restore logs every record again with a higher sequence, so the sequence cannot show that a set went back from three servers to
  one. The set has a second number, which only a tenant's change raises, and each member keeps the one that it was made under. A
  site with a member that is newer than its set does nothing.
- A site acts on the confirmed version. While it holds a newer one that is unconfirmed, it repairs, but neither shrinks nor rolls.
- A restored site waits for the set's region. The price is that a site which is restored during a cut does not heal until the cut ends.
  Its backup's count could be too high as well as too low.

## What counts as dead

- **A silent host.** Deleting its member would erase a disk because an agent was restarting. Waiting for a fence would leave a site
  with no BMC short until somebody came. So the member is kept, and gets a stand-in. This is the one case in which a site passes its count.
- **A stopped guest** is started, not replaced. After a power cut, replacing would erase every member's disk at once.
- **A failed boot** stays in `ERROR` during the back-off. It shows its fault, and it holds the quota rights that a cut site needs for
  the next try.

A roll deletes first and launches afterwards, since launching first needs spare quota and room at every site. `ACTIVE` means only
that the guest was started, so a template whose guests crash at once would roll through everything. `min_ready_s` stops that.
Members store a digest of their template and not a version's number, so going back keeps the servers that were never replaced.

## Status

Asking every site makes each read wait for the one that is cut. Having each site report to the region adds a write there for every
boot. The listing index already has every server with its age, and can look up a server group. So members form a soft
anti-affinity group with their set's id, which also spreads them over hosts. Only the reason for a refused launch is not in any row,
and only the sites that look short are asked for it.

## What a site without sets pays

It stores the records, reads them once at each election, and has one more byte in each server's row. It has no task, timer or message.
A leader watches its servers' changes only once it has had a set, and finds members by their rows' keys without decoding others.

## Figures

`benchmarks/server_sets.py` made three servers at each of 100 sites, with 1% loss and fake hosts. The machine's 32 cores were shared with
other work, at a load average of 150 to 250. A time runs from the request until a listing at the same site shows every server `ACTIVE`.

| The project's quota | Each round, in s |
|---|---|
| Exactly 300 servers | 5.66, 3.89, 4.13, 3.05, 3.46, 4.09, 2.69 |
| 900 servers | 2.71, 1.95, 1.61 |

The target is 5 s. The round that missed it was the first, seconds after the lab had started. The two rows suggest that about half of the time
goes to gathering the last rights of an exact quota. That was not profiled, and no quiet machine was tried.

## What went wrong in checking it

One planted bug left members that a host brings back uncounted, and no seed caught it. It told such a member by its status, but a host keeps the
record as it was at the launch, so the bug did nothing. Corrected, it is caught by the first seed. The scenario also expected a set that names a
retired site to become whole. Its tenant now takes that site off the list.

A later check found that the order for deleting a surplus suited only a tenant's own shrinking. When a silent host returned, the site kept
the stand-in and deleted a member that its tenant had stopped on another host. It also deleted a working stand-in once the locked server
that it stood for was fenced. And the action history was a poor witness of a stop, since a restore takes it back and it keeps only 32
entries. The guest's last order is now asked first.

## Not built

A set cannot use a project's own network. A site gets blocks of addresses only on a member's token, and a set has none.
