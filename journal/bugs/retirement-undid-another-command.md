# Retiring a region undid a command that ran meanwhile

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** `skerry rotate token-keys site-001 --withdraw-old` ran while `skerry region retire` was ending. Both exited with 0.
A token under the withdrawn key then got 200 again, and a login at that site got 401.

**Cause.** The retirement read the region's sites from the register, waited for a round of calls, and then saved what it had read under a newer version.
`skerry region rehome` ends with the same step. A revocation in that window was undone in the same way.

**Fix.** The step reads the groups inside the transaction that saves them. And `Register.put_group` refuses any group that is older than the stored one,
so the same mistake elsewhere would stop its command and change nothing. Every other caller already read inside its transaction.

**Cost.** None.

**Tests.** `tests/operations/test_overlapping_commands.py`.
