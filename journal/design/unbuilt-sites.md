# A site that has never served

**Decision.** A new site stores its word at every founding region before it takes a quota right. Until then nobody waits for it. A recount after a
site's restore or retirement now ends beside a site that is imported, partly enrolled, or enrolled and not started.

## The problem

A restored or retired site cannot say whom it paid, so the recount asks every site in the map. A site can be in the map for weeks before it is built, and all
that time a project with no server could launch nothing. Leaving such a site out is safe only if the ledger cannot be wrong about it: a holder that a recount
skips has its rights minted again.

## Options

| option | why not |
|---|---|
| A site counts once one node has a key, as listings had it | One enrolled node blocks everybody. And keys reach the regions only when the operator publishes them, so a site could serve while its ledger takes it for unbuilt. |
| A site counts once all its nodes have keys | The same race, and a site whose machines are enrolled before they are shipped still blocks. |
| The site sets a field of its own group | The operator's register owns a group's versions, and would take the change for a sign that it is an old copy. |
| A new kind of directory record | Nodes of 0.4.0 pass an unknown kind on without storing it, and would never learn it after their upgrade. |
| Each recount first brings its map level with every region | Every restore would then wait for all regions, where this way only a site's first start does. |
| **A flag beside the group, in its membership** | Chosen. Old nodes keep a field that they do not know. |

Enrolment marks the group `must_open`. The site's first leader sets `has_opened` at the membership's home, reads it back from every founding region, and commits that
locally. Only then does it ask for rights or take any. A group with no mark counts as soon as half of its nodes have keys, so stored fleets need no migration,
and a lab that is enrolled whole before it starts skips the exchange.

## What a restore can undo

A restored region may have forgotten that a site opened, and every region may have been restored at once. So a recount after the region's own restore waits for every enrolled
site, started or not. A site that finds its flag gone sets it again. With only one founding region there is no other copy, so its restore takes every enrolled site for open.

`tests/quota/test_unbuilt_sites.py` has these cases.
