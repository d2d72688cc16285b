# A re-homed region that still runs denies what its heir has made

**Found by** a model, comparing the manual's pages with each other.

**How it shows.** A region is cut off with one of its sites, and the operator re-homes it. A key pair that is then made at the new home gets 404 at that site, where 503 is right.

**Cause.** The fence stops the old home's writes, as they need its keepers. Its reads need only its own replicas, so it still says where its log ends, and the site takes that for the whole truth.

**Fix.** A home says where its log ends, or that it lacks a record or a name, only under a lease (`directory/lease.py`). That needs half of its keepers, a quorum of its trustees, or every other region not to have fenced it 3 s ago.
An heir fences most of the keepers, all but one of the trustees and every other region, and now waits 3 s more.

A group polls the log of no home that it has fenced, and polls come every 2 s. So they renew the lease, and a healthy leader sends nothing for it. A node that has had too few polls asks.

| Option | Why not |
|---|---|
| Ask the keepers at each read | Every miss would take one more round trip. |
| Take any one other region's word | Two regions can be cut off together, and be re-homed in one command. |

**Cost.** `region rehome` takes 3 s longer. A miss can take one more round trip, as a far site may ask a follower, which gets no polls. A region that reaches none of those three sets answers no miss, and dates no copy. The operator's commands are exempt, and so is a fleet until its upgrade has ended.

**Limits.** A home that is cut just as it changes its trustees may go by the former ones. A keeper or trustee that the operator gives up while it still runs is never fenced, so it renews the lease as it confirms changes. A poll counts from its arrival, so polls that lay in a paused node's sockets can renew the lease once, for 3 s.

**Test.** `test_a_region_that_was_only_cut_does_not_deny_what_its_heir_has_made` in `tests/directory/test_moves.py`, and `tests/directory/test_leases.py`.
