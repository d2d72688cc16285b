# Polls from the index

**Partly superseded.** [Notices](polls-without-witnesses.md) have replaced the telling of peers.

**Decision.** Deletions travel in the listing streams, and a poll is a page of the rows that *reached the index* since its time, or were stamped since. A node that
answered polls without some site tells its peers, and they list that site's changes again.

**Result.** A poll is one round trip, and is answered while sites are cut. At 300 simulated sites its median and p99 were 27 and 71 ms, against 27 and 99 for a first page.
It takes an index about 2.5 times a page's CPU, and with rows that travel bare the streams take an index up to twice what they did.

## The problem

[A poll asked every site](polling-for-changes.md). Among 300 one is always cut, so every tenant's poll got 503. Each poll also committed a mark at every site, and one from
long ago decoded every row that had changed, in one turn, which caused elections.

## Why arrival is enough

A poll asks for the time at which the last one was sent, less the bound. If that one did not name a site, it had all that the site had committed by then. So whatever it
lacked committed later, and reached every index later still. No site's clock matters, and nor does a commit that took long. The endpoint turns the time into an age on
its own clock, and the index counts back from the request's arrival.

A copy keeps pairs of a time and a revision, and not a time for each row. They travel with a whole copy, so a rebuilt node knows what is old.

## When the last poll named a site

Another node may then have had the missing changes for minutes. It may stand at the cut site itself.

| option | verdict |
|---|---|
| Only a majority of index nodes answers polls | They come in pairs, so with two nodes one cut would stop every poll. |
| Every node lists too much while any peer is silent | One site is always cut, so it would never end. |
| The endpoint remembers what it left out | A client may change endpoints. |
| **The node that left a site out tells its peers** | Chosen. It rides on the subscriptions, and costs nothing without an outage. |

A node that hears under half of the sites answers no poll, or its return would make every other list an hour's changes again. The news takes up to 5 s after two nodes
can talk again.

At first the news died with a node that restarted before then, and a test lost a deletion that way. Now a node saves the site and its revision before the first answer without
it, or gives 503. That is one write as an outage begins, and a few as the peers confirm its end. Other polls wait for nothing.

| where to keep it | verdict |
|---|---|
| Nowhere: a restarted node reports every site | Every restart would make every poller list everything, or get 400. |
| The region's store | It would outlive the disk, but polls would stop while the region has no majority, which is when sites are cut. |
| **The node's disk, for each peer until it confirms** | Chosen. One dead peer does not make a restart repeat old outages to the others. |

A peer confirms by echoing the clock of the last reply that it took. It used to send that reply's age, which a request that is held up makes look too recent.
Three cases remained, of which the likeliest is a node that loses its disk before it has told its peer.

A row that a poll gave as `UNKNOWN` has to come again, though nothing changed. So the end of an outage counts as a change of every server at that site.

## Deletions

The earlier entry rejected them for their bytes. A deletion now travels as an id, a revision and a time, and the receiver makes the deleted row from the living one that it
holds. Only a server that came and went between two pushes travels whole. Such a server leaves no trace in a digest, so an update also names the latest deletion that it
leaves out, and does not fit a copy that lacks that.

Keeping 10,000 for each of 300 sites would take over a gigabyte. An index keeps 96 MiB, oldest out first, and notes whose it dropped, so only those projects get 400.

## What it costs

| 300 simulated sites at the peak, one run each, on a busy machine | 0.4.0 | now |
|---|---|---|
| Cores at the 30 index nodes for the changes alone, two pairs | 1.98, 1.64 | 2.60, 3.14 |
| An index's CPU for a first page; for a poll of the same tenant | | 0.8; 2.0 ms |

The commands are `python -m experiments.listing.compare full --no-probes --base 0.1 --seed 53` and `python -m experiments.listing.page_wire --sites 300 --polls`, the
second with a timer around the index's handlers. Each index decodes and encodes every deleted row. Making that row only when it is polled is the next thing to try.

## What went wrong

- **A rebuilt collector took its own sites from the sites,** which cannot say when their changes arrived elsewhere, and so listed everything. It now takes a first copy from a peer.
- **A site that was just back did not name itself,** as it reads its own rows, but left them `UNKNOWN` until the index had heard from it. The chaos checker found that, and
  an index at a newly cut site that named every other just before it would have refused.
- **The index and the endpoint disagreed twice on who names a site,** as the simulator found. The index doubts a copy a second before the endpoint names it, and rows stayed
  `UNKNOWN` in that second; they are now listed. And an endpoint that heard of a retirement first dropped the site in silence; it now gives the 400 itself.
- **At 2,000 deletions a second, 10,000 last less than a poll's overlap.** An index now keeps any number for two minutes, and such a site's polls go by the index alone.
- **I first cached only blocks in which a poll had found nothing.** A busy tenant's newest block always has something, and a poll took 3.1 ms at 100 sites. A block now
  remembers which rows to look at, which gave 1.3.
