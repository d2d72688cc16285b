# A restore did not wait for a revoked host

**Found by** a model, testing restores on real processes. A host that was newer than the backup had guests, and was revoked until it
could rejoin. The restored site gave their addresses out again.

**Cause.** The site was told of the enrolled hosts, and a revocation makes a machine unenrolled.

**Fix.** It is also told of the revoked ones that are still in the register. A rotation of certificates erases the list of those, so after one it is told of every unenrolled host.

**Cost.** The site launches nothing until such a host rejoins or is fenced. In a fleet that has rotated, that includes a host that is only planned.

**Test.** `test_a_site_waits_for_a_host_that_enrolled_in_the_lost_time` in `tests/operations/test_going_back.py`.
