# A lost disk was replaced by a blank one, and the server read ACTIVE

Found by a model, testing real guests. A reboot waited for a host, which came back with an empty disk.

**Cause.** The agent built a missing guest for any instruction.

**Fix.** Only a create, an evacuation, a rebuild, an arrival, or a hard reboot of a server that is known to have no guest
makes a disk. The site fails any other step when the host lists its guests, which covers agents of 0.5.0, and a new agent
also refuses by itself. If an unconfirmed move loses its new copy, the server goes to ERROR on the old one, and says so.

**Cost.** A stop of a server that has no guest now fails, where it made a stopped one.

**Test.** `test_a_step_that_waited_makes_no_blank_disk_in_place_of_a_lost_one` in `tests/compute/test_erasing_last.py`.
