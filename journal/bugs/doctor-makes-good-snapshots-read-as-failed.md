# The doctor makes a good snapshot read as failed

**Open.** Found by a model, testing the operator's tools.

With no fault, six servers were snapshotted again and again while `skerry doctor` ran. Within a minute, an image was `active` while its action said "Cannot store the snapshot: The image was deleted, or another upload took this one's place. Nothing was stored."
A real guest showed it too. With `--quick` it did not happen.

**Cause.** The cross-check ends every agent's session (`_recheck` in `compute/agents/sessions.py`). `_session` in `agent/agent.py` then drops the reports that it has not sent, and the step is due again.
`_change` skips other finished steps, but sends a snapshot a second time, which fails once the first file has made the image active.

**What could mend it.** Remember that a snapshot's generation was sent, or take an image that already has this upload's file for success.

**Test.** `test_the_doctor_fails_no_snapshot`, in `tests/operations/test_gaps_in_repairs.py`, is expected to fail.
