# A snapshot fails if libvirt's daemon is away for a minute

**Found by** a model, testing on real processes.

**How it showed.** The daemon is away for 70 s during a running guest's snapshot. The step should wait, but the image is deleted with "the guest's QEMU does not answer".

**Cause.** `_copy_in_use` in `agent/libvirt/snapshots.py` counts the daemon's outage against QEMU.

**Fix.** Snapshots and changes of power share one deadline, `ends_in_time`, which begins again after each outage. A copy whose outcome the daemon has forgotten is made again, at rest if the guest has halted.

**Cost.** A copy that is made again shows a later moment.

**Test.** `tests/agent/test_snapshots_in_outages.py`.
