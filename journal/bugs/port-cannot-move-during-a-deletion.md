# A port cannot move while its group's deletion is undecided

**Found by** a model, tracing a run of `verification/record --profile regions` (seed 1040109).

**How it shows.** A free port joins a security group whose deletion has just begun, and a launch then needs that port at another site. The deletion gets 409, as it should. But the launch gets 503, "Port ID could not leave", within a second,
where it should [wait for the deletion's outcome](../../docs/reference/networks.md#security-groups). It takes no fault, and nothing is done or lost.
On real processes, 1 of 6 such launches got it, and 3 of 6 on 0.7.0. None of 12 did while another group was deleted.

**Cause.** The port joins after its site has said that the group is unused, and before that site hears that the group is closing. `moves.with_moves` moves no port that needs a closing item, so the site thaws the port.
`whereabouts.bring` tries only once, and refuses when it finds the port where it was.

**Fix.** `bring` tries again while the request has time. That also ends the same 503 for requests that race for one port, of which the losers now get 409.

**Test.** `tests/networks/test_moves_during_a_deletion.py`.
