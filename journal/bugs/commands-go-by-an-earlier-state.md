# Four commands acted on a state that had passed

**Found by** a model, reading the operator's tools. Each was then shown by a test, and none on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A machine that enrolled during `rotate authority` kept the old authority, and the command exited with 0. | Machines were listed once, and `fleet serve` kept the authority that it had first read. | They are listed again after the switch and at the end, between enrolments. One that came too late stops the command, which is run again. The authority is read for each certificate. |
| `skerry quota` acted on a project by a name that it no longer had. | A claim on a name outlives a rename across regions. | The project's own record must bear the name. |
| A host that had gone to another site was listed at both after a restore. A command took either, and `host remove` revoked the real one's agent. | The first match won, and agents were matched by name alone. | Two matches are refused, with their UUIDs. An agent is revoked only with its own site's host. |
| `group remove` took a region's last working index node. | An added node counted before it had enrolled. | Only enrolled ones count. |

**What remains.** A site that does not answer may hold a second host of the name. Waiting for it would let one cut site stop
the repairs of all others.

**Tests.** `tests/node/test_enrolment_in_rotation.py`, `tests/operations/test_named_targets.py`, and
`test_an_index_node_that_has_not_enrolled_keeps_no_index` in `tests/operations/test_guards.py`.
