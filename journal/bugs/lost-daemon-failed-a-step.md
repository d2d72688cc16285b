# A lost connection to libvirt failed a step

**Found by** a model, killing libvirtd under real guests.

**How it showed.** The daemon was away for 2 s. A revert ended in ERROR with the earlier disk out of reach. A resize left
a disk of 2 GB under a flavor of 1 GB, which no claim counted and no drain could move.

**Cause.** Every error of libvirt's counted as the step's failure, and the undoing needed the same dead daemon.

**Fix.** `agent/libvirt/daemon.py` tells a lost connection from a refusal. It waits for the daemon and repeats the call,
and that time does not count against `shutdown_s`. Each record now takes its disk's size from the disk, so one that stays
grown for any reason is claimed by its site. A revert that returns the old disk and then cannot start extends it
again, to the size of the flavor that the server keeps.

**Cost.** One `qemu-img info` for each record written, and for each guest when the agent starts.

**Tests.** In `tests/agent/test_libvirt_faults.py`: `test_a_step_goes_on_when_its_daemon_is_back` and
`test_a_disk_that_stays_grown_is_recorded_so`.
