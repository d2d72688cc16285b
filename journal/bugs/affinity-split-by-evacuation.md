# A failed evacuation split an affinity group over two sites

Found by two models, testing placement. The stranded member had no claim, so the group counted as empty and moved to another
site. A hard reboot then started the member at the first.

**Fix.** A stranded server counts as a member, for launches and for the pins that a restore checks.

**Cost.** The group stays at that site until the member is deleted.

**Test.** The last test of `tests/compute/test_unknown_outcomes.py`.
