# An index node's troubles named healthy sites

**Found by** a model, checking a record of clients' requests under faults. Each case was then repeated in the simulator.

| How it showed | Cause | Fix |
|---|---|---|
| With one index node cut, the other named healthy sites for over 10 s after its own cut healed. | It waited 10 s for its silent peer, counted from when it noticed the heal. | It waits 7 s. |
| With the two nearest regions' index nodes silent, a first listing named every site. | The second region was given all the time that was left. | Each region has the same time before the next is asked too. |
| So it did while they caught up, though a third region's index was well. | Any answer from the nearest two ended the search. | One that has most sites past the bound does not. |

**Cost.** A node that is back from a cut stops waiting for a silent peer 3 s sooner, and that peer may know more of a site that is still cut. A listing may ask two more regions.

**Tests.** `tests/listing/test_healthy_sites.py`.
