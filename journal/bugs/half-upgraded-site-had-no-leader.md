# A half-upgraded site with a dead node elected no leader

**How it showed.** One node was down while its site was upgraded, so the other two named [witnesses](../design/witnesses.md). It returned on 0.6.0 and took writes that
one upgraded node missed. Then the leader died, and the two that were left never elected one.

**Cause.** The old node votes for no worse log. The new one would not vote for it either, as a leader of 0.6.0 leaves replicas out without telling the witnesses.
The dead leader had in fact given the witnesses up, but 0.6.0 stores that entry without the field that says so.

**Fix.** The upgraded node first has most witnesses store that every replica is left out, for good. Their word then proves nothing, so it may vote.
A later leader that hears of this names witnesses anew. If most of them are gone too, the site still asks for a vouch.

| Option | Why not |
|---|---|
| Vote anyway | The model loses a write after 51,486 states. The absent replica returns, and still counts as in sync. |
| Void the tickets that this node knows | It is behind, so it may not know a later ticket or a later member. |
| Copy the old node's log, and then stand | That log has lost the fields that name the witnesses. |

**Tests.** `tests/store/test_resuming.py` fails without the fix. `tests/operations/test_witnesses_in_upgrade.py` runs the real 0.6.0, but since 0.8.0 passes without it: a node that misses the upgrade is now shut out.
The model holds with `OLD_NODE` in these searches, each with three replicas and two elections.

| Witnesses | Entries, crashes | With | Million states |
|---|---|---|---|
| 1 | 1, 1 | old disks, power cuts, lost replies | 6.1 |
| 1 | 1, 2 | clean stops, calm | 0.8 |
| 1 | 2, 1 | old disks, rejoining, giving witnesses up | 2.6 |
| 3 | 1, 1 | old disks | 12.7 |
