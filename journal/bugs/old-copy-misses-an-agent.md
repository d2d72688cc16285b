# A copy of the operator's directory from before a host's enrolment passed as current

**Found by** a model, testing the operator's tools.

**How it showed.** `rotate certificates` from that copy exited with 0, and locked the host out without naming it.

**Cause.** A copy is judged by its groups' versions, and an agent's first enrolment changed none.

**Fix.** Every enrolment raises the version of the machine's group.

**Cost.** `fleet serve` publishes a site's record again after its hosts enrol, once for all that enrolled in one round.

**Test.** `test_a_copy_from_before_an_agents_enrolment_is_old` in `tests/node/test_building_a_site.py`.
