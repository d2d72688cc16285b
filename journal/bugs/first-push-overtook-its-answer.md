# An index dropped a replica's first push, and waited a round for the next

**Found by** a fault test in the simulator, once other changes had shifted its schedule.

**How it showed.** A site's connection stalled, and its collector turned to a second replica. The site's rows still grew 1.02 s old, against the test's bound of 0.9.

**Cause.** The replica pushed at once, and the push was handled before the answer to the subscription. With no reading of that replica's clock, the index dropped it.

**Fix.** Such a push is kept until the answer has come (`listing/streams/upstream.py`).

**Cost.** None.

**Test.** `test_site_whose_connection_stalls_is_fed_by_another_replica_within_the_round`, in `tests/listing/test_takeover.py`, which is unchanged.

The same shift failed `test_a_poller_can_start_over_at_a_cut_site_soon_after_its_restore`, and there the test was wrong. It cut a restored site at once, and used a token from before the restore.
That is [rightly refused](restored-site-takes-revoked-token.md) until the site has reached every region, which it had done by luck. The test now makes one call before the cut, within the same 20 s.
