# A region of an older release looked leaderless to its own sites

**Found by** a model, tracing a 504 that a limit had once got beside older regions. It showed in the simulator.

**How it showed.** A site sent its region a call that the region's release did not know. The call took all of its time, and then often failed with
"does not lead its group". Callers that would have gone on without an older region took it for a silent one.

**Cause.** The leader refused for its version, and the followers pointed to the leader. Each pointer earned another round, and the last refusal was the one reported.

**Fix.** A pointer to a member that has refused for its version counts as that refusal.

A model then found keyed launches getting 503 during a region's upgrade. An upgraded follower that forwarded a write to an older leader hid the
same refusal, and retried until its deadline. It now passes it on.

**Cost.** None known.

**Test.** `tests/operations/test_older_regions.py`.
