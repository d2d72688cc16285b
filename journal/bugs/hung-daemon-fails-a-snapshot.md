# A snapshot fails if libvirt's daemon is away for a minute

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** The daemon is away for 70 s during a running guest's snapshot. The step should wait, but the image is deleted with "the guest's QEMU does not answer".

**Cause,** by reading. `_copy_in_use` in `agent/libvirt/snapshots.py` counts the daemon's outage against QEMU.

**Test.** `test_a_snapshot_waits_while_the_daemon_is_away` in `tests/agent/test_open_libvirt_steps.py` is expected to fail. It uses a stand-in for the daemon.
