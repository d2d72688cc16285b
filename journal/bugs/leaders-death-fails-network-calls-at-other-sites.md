# A leader's death fails network calls at other sites

**Found by** a model, checking a record of clients' requests.

**How it shows.** Just as a site's leader dies, deleting a security group elsewhere gets 503, "Cannot ask ... if it is in use", without waiting for the election.

**Cause,** from reading the code. In `serve_at_leader`, in `networks/asking.py`, a follower that still names the dead leader returns plain `Unavailable`. The caller begins another round only for `Elsewhere` or `OutcomeUnknown`.

**Fix.** `pass_to_leader` turns a call that never reached the leader into `Elsewhere`. Requests for a serial console had the same mistake, and use it too.

**Cost.** Such a call waits for the election.

**Test.** `test_a_group_is_found_in_use_at_a_site_whose_leader_has_just_died` in `tests/networks/test_lost_leader.py`. It holds that moment open for half a second, in which the followers name the dead leader and elect no other.
