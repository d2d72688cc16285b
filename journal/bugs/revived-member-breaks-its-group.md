# A member that a restore brought back could start against its group's policy

**Found by** the simulator's `fleet` seed 61072265, and a model that followed its trace further.

**How it showed.** A backup had two members of an affinity group on one host. One was then deleted, and the other migrated.
After a restore, the records had them on two hosts, and "server groups hold" failed. Only one guest existed, so the check was
too early. But a hard reboot or rebuild of the deleted member then did make a guest on the former host. Under anti-affinity,
it made one beside the member that had taken its place.

**Cause.** A server with no guest was built where it had its claim, as if that claim still agreed with the other members'.

**Fix.** `groups.check_may_build` refuses that with 409 if the policy would break. The simulator's check now passes over a
restored member only while it has no guest on its host, and its site either says so or has yet to hear that host.

**Cost.** Such a member can only be deleted, or wait for the others to move. Until then its claim counts, so an affinity group
that it leaves on two hosts takes no new member.

**Test.** `tests/compute/test_restored_groups.py`.
