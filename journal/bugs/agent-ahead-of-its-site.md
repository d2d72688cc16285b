# An agent that was upgraded before its site put healthy servers in ERROR

**Found by** a model, testing the operator's tools with real guests.

**How it showed.** A host came up on this release while its site's nodes ran 0.5.0. Each server there whose flavor had no disk went to ERROR,
as if it had been resized, and stayed so after the upgrade. A drain could not move it.

**Cause.** The new agent lists each disk at its measured size, and 0.5.0 takes any other size than the flavor's for a change. The agent also took that
leader's order to move such a guest for a shrink.

**Fix.** A guest's record keeps the fact that its last instruction gave no size. The agent lists such a disk as 0 until a leader that is newer
than 0.5.0 has heard its size, and accepts an order with no size. At first it remembered that for all guests at once. So if leadership returned to a node of 0.5.0,
a guest that was launched there went to ERROR. A model found that by reading.

A newer leader writes the size into the flavor. The agent at first remembered that only in memory, so one that restarted and then met an older leader put the server in ERROR.
It now writes the size into the guest's record, at its next look a second later.

The two writes cannot be one, and 0.5.0 has no call that shows an agent a flavor. So the two still disagree if the agent is killed in that second, or the newer leader's answer is lost. So a leader of this
release judges again any ERROR that 0.5.0 gave for a changed guest, and clears it if the guest matches its record.

**Cost.** The site claims such a disk only once its leader is upgraded, as under 0.5.0. The driver counts it all along.

**Test.** The three on an older leader in `tests/compute/test_real_disks_and_images.py`, and
`test_a_guest_is_known_to_have_a_flavor_with_no_disk_until_it_is_given_a_size` and the one after it in `tests/agent/test_libvirt_faults.py`.
