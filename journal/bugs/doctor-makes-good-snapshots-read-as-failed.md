# The doctor makes a good snapshot read as failed

**Fixed.** A node that refuses the second file says that the image has this upload's data, and the host takes that for success (`images/intake.py`).
An agent that only remembered its sending would have failed in the same way after a restart.

Found by a model, testing the operator's tools.

With no fault, six servers were snapshotted again and again while `skerry doctor` ran. Within a minute, an image was `active` while its action said "Cannot store the snapshot: The image was deleted, or another upload took this one's place. Nothing was stored."
A real guest showed it too. With `--quick` it did not happen.

**Cause.** The cross-check ends every agent's session (`_recheck` in `compute/agents/sessions.py`). `_session` in `agent/agent.py` then drops the reports that it has not sent, and the step is due again.
`_change` skips other finished steps, but sends a snapshot a second time, which fails once the first file has made the image active.

**Test.** `test_the_doctor_fails_no_snapshot` in `tests/operations/test_gaps_in_repairs.py`.
