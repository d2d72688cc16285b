# A power cut just after a rotation lost the passwords of BMCs

**Found by** a model, reading the fencing code and then trying it on real processes.

**How it showed.** A site's nodes were all killed just as `skerry rotate token-keys` ended. Its BMCs' passwords could not be read again, and they showed as `ready` until their hourly check.

**Cause.** A node that has switched keys keeps its old one only in memory. The leader sealed the passwords anew in rounds of 5 s, and nothing waited for that.

**Fix.** While the map has both keys, the command has each site seal its passwords to both, and only then do its nodes switch. A BMC whose password the leader cannot read is `unfit` within a round.

**Cost.** A site that cannot write keeps its keys, and the command says so. `--withdraw-old` goes on, as a leak is worse. A site of 0.7.0 is not asked.

**Tests.** `tests/compute/test_bmcs_in_a_rotation.py`.
