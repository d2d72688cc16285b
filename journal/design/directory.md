# How the directory reaches every site

*The polls have given way to [one beat a second](directory-beat.md). The log is as it is described here.*

*Regions no longer keep a deleted record for ever: see [Forgetting deletions](forgetting-deletions.md).*

**Decision.** Each home numbers its own changes, and every region keeps the last change to each record. Sites follow by
a long poll, which pauses 0.4 s after a batch.

**Result.** At 300 simulated sites, a load of 15,000 records was everywhere 0.7 s after its last write. At 30, the pause
cut a site's transactions from 390 to 29.

A site must log users in and launch while it is cut off, so it needs the whole directory beforehand:
15,000 records at 300 sites, changed in 15 homes, each change visible within 5 s.

## One compacted log for each home

The store has feeds, and the obvious design follows the nearest region's. But a feed's cursor is
that region's revision, which means nothing to another region. Each fail-over would cost a snapshot,
and all of a region's sites would ask for one at the same moment. We did not build it.

Instead each home numbers its own changes, and every region keeps the last change to each record,
for every home. A cursor is one number for each home, and is good at any region. Batches may overlap
or repeat, so three needs share one mechanism: the long poll, a stand-in poll while the usual source
is silent, and the catch-up after a miss or a write. The price is a tombstone kept for ever at the
regions for each deleted record. Sites keep none.

Compaction has a trap. A user made at sequence 5 and edited at 5,000 is missing from a copy that has
paged up to 1,000, so "the cursor is past 5 and the user is absent" does not mean "deleted". A copy
therefore has a second number, `settled`, which moves only when it reaches its source's end. With
the plain cursor in its place, the long-backlog test refuses a good token.

## Pausing after a batch

A long poll returns on the first change, so under a bulk load each site would commit about once a
round trip. We tried a pause after each complete batch. Simulated, one run each: 30 sites, 3 regions,
3,000 records from 100 writers at 5 of the sites.

| pause | transactions at each other site | at each writing site | simulation's CPU | a lone change, median | last change everywhere |
|---|---|---|---|---|---|
| none | 390 | 783 | 17 s | 0.39 s | under 0.1 s |
| 0.4 s | 29 | 310 | 9 s | 0.39 s | 0.2 s |

The pause follows a batch, so a lone change does not pay it. At 300 sites and 15,000 records the other
sites committed 130 times each, and the last had everything 0.7 s after the last write. The load took
56 s because each write is two round trips to its home: one to commit, and one to read it back.

Reading back is how a change shows at once at the node that took it. Writing the reply straight into
the copy would save that round trip, but it would land out of order, and an older batch could then
bring a deleted record back. Preventing that needs tombstones at every site.

## An idle poll ends after 2 s

A longer hold is cheaper, but a cut is silent, and a cut site often hosts a region's leader. A reader
on a 30 s poll would hear nothing for longer than the 5 s bound. So an idle site sends 181 bytes of
cursors every 2 s, and after 3 s of silence it also asks another member and another region.

## Ids and names

Embedding a region's number in an id does not work for flavors, whose ids clients choose. So an id's
home is its hash slot, like a name's, and a generated id is redrawn until it falls where its name
does. Creating a project is then one transaction.

A rename, or a flavor with a chosen id, involves two regions and there is no commit across them.
"Claim the new name, rename, release the old" leaves a name blocked for ever if the node dies after
the claim, and a timeout on claims would let a slow rename land after the name was given away. So
a claim names the version of its owner, and nobody releases it. A rival challenges it at the owner's
home, which either upholds it or bumps that version, after which the old rename can never commit.

## Restoring a region

The first version only made sequences follow the clock, so that sites ahead of a restored home would
still see its new changes. That left ghosts: a user made after the backup could log in at every site,
while its home answered 404 to an attempt to disable it. Now the region first takes its log back from
other regions, then logs every record again and ends with an entry that purges anything older. Sites
hold those changes too, but a stolen site could invent an admin, so they are never asked.
