# Guards were checked by the command, and not where its change was made

**Found by** a model, testing the operator's tools.

**How it showed.** Two `revoke` commands, one after the other, stopped a region. Three `group remove` at once left two voters
of five. A test then showed that two `group replace` at once revoked two running replicas of three.

**Cause.** Each command judged the fleet as it had found it, and `revoke` counted only its own machines.

**Fix.** `revoke`, `replace` and `site retire` check inside the register's transaction. `revoke` refuses to take a majority of
a region's voters that have good certificates, or of those that also work. A removal carries the least number of voters, and
the leader checks it as it appends the change. Removals from one directory also take turns, since only the register knows
which nodes keep the index, and a leader that runs 0.5.0 ignores the number.

**Cost.** With one of a region's three nodes dead, another cannot be revoked until the dead one is replaced. The revocation
would have stopped the region, and so reached no site. `revoke` waits 2 s more for a region's silent node.

**Tests.** `tests/operations/test_guards.py`, and `test_removals_at_one_time_leave_the_voters_that_each_asked_for` in
`tests/store/test_agreed_voters.py`.
