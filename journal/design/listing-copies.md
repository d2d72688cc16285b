# A fixed number of copies of the index

*For fleets of over 500 sites, this is superseded by [the split index](split-index.md).*

**Decision.** The index has 30 whole copies, in 15 regions chosen by geography. Past 1,050 sites the installer adds
more.

**Result.** At 1,000 simulated sites, a site's share of the WAN is 318 kbit/s at the peak, against 1,153 with a copy in
every region. The age's p99 there is 1.5 to 3.0 s, by the geography.

## The problem

Two nodes in every region held every server and took every change. A site's share of their memory and WAN traffic therefore grew with the fleet: over three times from 300 sites to 1,000.

## The comparison

`python -m experiments.listing.flat DESIGN --sites N --seed 51`, one run each, simulated with the peak's changes, 1% loss and 3% of its pages. WAN figures count every packet between
sites once, divided by the number of sites. Memory is calculated at 650 bytes a row. For the split, one part was simulated and its costs multiplied. Computing takes no simulated time.

| sites | design | index nodes | WAN a site, idle / peak | memory a site / a node | page p50 / p99 | age p99 |
|---|---|---|---|---|---|---|
| 300 | any of them | 30 | 31 / 336 kbit/s | 26 / 260 MB | 30 / 87 ms | 1.1 s |
| 1,000 | every region, as in 0.3.0 | 100 | 91 / 1,153 | 87 / 867 | 30 / 93 | 1.4 s |
| 1,000 | 30 copies, each split by project in three | 90 | 64 / 394 | 26 / 289 | 42 / 134 | 1.3 s |
| 1,000 | **30 whole copies** | 30 | 22 / 318 | 26 / 867 | 43 / 145 | 1.5 s |
| 3,000 | 30 copies, each split in ten | 300 | 176 / 518 | 26 / 260 | 41 / 130 | 1.6 s |
| 3,000 | 30 whole copies | 30 | 18 / 312 | 26 / 2,600 | 515 / 1,097 | every page names a site |
| 3,000 | **86 whole copies**, as the installer places them | 86 | 52 / 957 | 75 / 2,600 | 33 / 116 | 2.7 s |

The age at 1,000 sites depends on the geography. With seeds 57 to 59, whole copies gave a p99 of 2.1, 3.0 and 2.1 s and never over 3.7 s, where 300 sites gave 1.3 to 1.4 s.
Seed 57 had all the peak's pages, with a p50 of 43 ms and a p99 of 184.

## The choice

Whole copies, in 15 regions chosen by geography. At 1,000 sites they are the only design whose cost is flat both idle and at the peak. They change nothing but the installer's choice:
a listing of every project, a look-up by id and a site's kept rows still need one node, and no project ever moves between nodes.

The split is not flat, because every part needs every site's watermark. It is better on age, and it is the better design well past 1,000 sites, where its nodes and links stay as small as at 300.
Building it means merging parts for listings of every project, and moving projects as regions are added.

## What went wrong

I expected whole copies to last until a node's CPU ran out. The links give out first. A collector of 50 sites sends each peer about 70 kB/s, which is all that 250 ms and 1% loss
carry. That is why the age rises at 1,000 sites, and why 3,000 fail outright. So past 1,050 sites the installer adds copies again, one region for every 70 sites, and the cost of a site grows from there.

Three cheap remedies for the age did little. With 18 regions its p99 was 1.8 and 2.7 s on seeds 51 and 58, for a fifth more cost. Giving a site to the less loaded of its two
nearest regions left the busiest collector with 46 to 50 sites instead of 50. Higher levels of compression saved at most 4%, since the bytes are mostly ids and hashes.
