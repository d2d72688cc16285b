# A node that missed an upgrade came to lead

**Found by** a model, testing upgrades on real processes.

**How it showed.** One node was down during an upgrade, returned on 0.6.0, and was elected. At a site, a launch on a private network landed on the shared one, a deleted
server vanished from a closed bill, and deleted servers kept their ports for good. At a region, a trust got 201 and then 404, and an edit of a description ended a user's tokens.
The doctor found nothing.

**Cause.** An upgrade ended on a majority's word, but the store still gave an old replica its votes. Old code drops the fields that it does not know.

**Fix.** A group adopts a [format](../design/formats.md), and then ignores older replicas. An upgrade ends only once every group has. The doctor names an old node, and
`skerry restart` restarts it first, where it would have skipped its group as unwell.

**Failed tries.** Keeping it out of replication was not enough. A real node of 0.7.0 still gave logins on its neighbours' word, and passed on calls for other sites' servers. So each call now states its format.
The doctor first missed the old node whenever that node was the one to report for its group, as it dropped the others' formats too. The doctor now asks again.

**Cost.** A group with such a node can lose no other until it is upgraded. A group cannot go back to the former release.

**What is left.** A whole site that stays on 0.6.0, and is silent for an hour, is passed over for 0.7.0's features, though never for 0.8.0's format.

**Tests.** `tests/store/test_formats.py`, `tests/operations/test_formats.py`, and on both old releases `test_a_node_that_missed_the_upgrade_is_shut_out_until_a_restart_takes_it_along`.
