# A guest that panics without saying so stays ACTIVE

**This is open, as a limit.** `real-guests.md` noted it, and the manual still promised `SHUTOFF` for any panic.

**Cause.** QEMU learns of a panic only when the guest writes to the `pvpanic` device, which every guest is given. Linux
does that with its `pvpanic-mmio` module. Without it, the host sees only a processor that runs or waits.

**Not taken.** Reading "Kernel panic" on the console would cut the power of any guest that printed those words. A
watchdog needs a driver and a daemon in the guest too.

No rule at the host can be right for every guest. A panicked kernel spins, or halts, and does no I/O. So may a healthy guest that computes
or idles, and cutting its power would lose its memory. ACTIVE says that the machine is on, which is true.

**What changed.** The manual states the condition.

**Test.** `test_a_guest_that_panics_without_its_driver_is_noticed` in `tests/agent/test_libvirt_faults.py` is expected to
fail.
