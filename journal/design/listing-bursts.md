# One tenant's burst

*Its sizes of pushes and parts are superseded by [several links](listing-links.md).*

**Decision.** A project whose changes are bulky is set apart, with its own watermark, and pulled by itself.

**Result.** During a real burst of 15,000 servers, another tenant's rows at that site were at most 1.1 s old, against 7.4 to 8.3. A burst of rows that do not compress still took its own tenant past the bound.

## The problem

With no fault, 4,000 servers with 30 metadata keys made their site 8 s old, so other tenants' servers there read `UNKNOWN`. A site had one watermark, which moved only when
all its rows had arrived. A push of over 256 kB became a pull, and a pull took 64 kB a round trip, counted before compression.

## Options

| option | verdict |
|---|---|
| Larger parts | Needed, but not enough. Rows that do not compress cannot cross a link of 70 kB/s in 5 s, and a large part holds up the pushes behind it. |
| A stream for each of a fixed number of groups of projects | Not built. A burst would still age its group, and every watermark would be sent that many times. |
| Send each bulky row's id and hash first, and its body later | Not built. That is about 20 bytes a change, which at 2,000 launches a second fills the worst link by itself. |
| **Set bulky projects apart, each with its own watermark** | Chosen. It costs nothing until there is a burst. |

An update names the projects that it leaves out, and its digest covers the rest. The receiver keeps those projects as old as they were, and pulls each by itself.
The publisher keeps no state for this. A subscriber that is still behind on a project when pushes include it again finds that they do not fit, and pulls
the site without that project. A node of 0.3.0 finds that such an update never fits, and falls back on a whole copy.

Parts are now sized after compression. They start at 32 kB, double while one takes under a round, and halve otherwise.

## Results

Setting projects apart and the new size of parts were measured only together. The greatest age that a reader saw, for the bursting tenant and for another at the same site. Each server has 30 keys of 100 bytes, and links lose 1% of packets.

| | 0.3.0, own / other | now, own / other |
|---|---|---|
| Real, 4,000 alike, seed 61 | 8.0 / 8.2 s | 1.8 / 0.7 s |
| seed 62 | 8.4 / 8.4 s | 3.4 / 1.1 s |
| Real, 15,000 alike, seed 61 | 8.3 / 8.3 s | 4.0 / 0.8 s |
| seed 62 | 4.1 / 7.4 s | 4.0 / 1.1 s |
| Simulated, 4,000 alike, seeds 55 and 56 | 13.6 and 18.7 s, for both | 2.9 / 1.1 and 3.0 / 1.0 s |
| Simulated, 15,000 alike | 21.1 and 26.2 s | 3.7 / 1.1 and 3.9 / 1.8 s |
| Simulated, 4,000 with no two values alike | 22.7 and 29.6 s | 12.9 / 2.2 and 24.8 / 2.5 s |
| Simulated, 15,000 of those | at least 42 s | 35.7 / 2.1 s, and at least 42 / 2.3 s |

The real runs are `benchmarks/burst.py` on six sites, alternating, on a busy shared machine. A reader there waits for each page, so a slow page can hide a peak, as it
must have in the 4.1 s. 0.3.0 took the launches in about 60% of the time that this version did, so its bursts were sharper. The simulated runs, of `experiments/listing/burst.py`,
launch 1,000 a second on both sides, beside the peak's changes at 60 sites. They end after 45 s. In one, 101 of the bursting tenant's pages got 503, from nodes that were over 10 s behind a peer.

## What went wrong

- **I first turned every push of over 32 kB into a pull.** On overloaded links (`catching_up none --sites 60 --launches 6 --base 0.05 --loss 0.04`, seed 58) 1,466 of 2,400 pages
  then named a site, against 815 for 0.3.0. Many projects' changes take no less of the link when pulled, and cost more round trips. With 128 kB for them, 434 did, and 587 against 1,133 on seed 59.
- **An index called a late project's kept rows both outdated and dropped**, which crashed the site's node. The simulator found it in 120 seeds, since it shrinks these limits.
