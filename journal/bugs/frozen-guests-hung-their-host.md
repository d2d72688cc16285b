# A frozen QEMU hung its stop, and five hung their host

**Found by** a model, freezing real guests' processes.

**How it showed.** A stop never ended. With five such stops, launches, deletes and hard reboots of other guests hung too,
while the host read as up.

**Cause.** Pressing the power button blocks on QEMU's monitor, and the deadline was looked at only between presses. All
calls shared one connection, on which libvirtd serves five at once.

**Fix.** Each call has its own thread and connection (`agent/libvirt/daemon.py`). Its deadline runs beside it
(`agent/libvirt/power.py`). A stop then cuts the power. A pause, suspend or resume fails, and if it takes effect later
the driver notices and reports that. A slow look at one guest no longer holds up the others.

**A failed try.** That alone was not enough. With 28 frozen guests the daemon's 20 workers were all taken, and nothing ended
in 100 s, not even a cut of power. So at most 8 presses and 6 other calls to a QEMU are under way at once. With the same
28 and `shutdown_s` 60, a healthy guest's hard reboot then took 1 s, and another's stop 13 s.

**Cost.** libvirt gives a frozen QEMU 10 s before it kills it. While more than 8 are being stopped, one that has not
answered for 5 s loses its power early, they end 8 at a time, and a healthy guest's stop may wait its turn. While 6 frozen
guests have a pause or a suspend unanswered, the host's other pauses, unpauses and suspends fail.

**Tests.** The two on frozen guests in `tests/agent/test_libvirt_faults.py`.
