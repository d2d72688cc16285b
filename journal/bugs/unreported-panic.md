# A guest that panics without saying so stays ACTIVE

**This is a limit, which `docs/guarantees.md` now states, so its failing test is gone.** `real-guests.md` noted it, and the manual still promised `SHUTOFF` for any panic.

**Cause.** QEMU learns of a panic only when the guest writes to the `pvpanic` device, which every guest is given. Linux
does that with its `pvpanic-mmio` module. Without it, the host sees only a processor that runs or waits.

**Not taken.** Reading "Kernel panic" on the console would cut the power of any guest that printed those words. A
watchdog needs a driver and a daemon in the guest too.

**Why it cannot be fixed.** A panicked Linux prints its message and loops, with no I/O. Take any rule at the host that cuts that guest's power, and so decides after some time T. A healthy
guest can print the same bytes, loop in the same way for longer than T, and then go on: a kernel that is stopped in a debugger, or one whose console replays a crash log before a long computation.
Its devices show the host the same in both until T, so the rule cuts its power too, and loses its memory. Only the guest's own memory differs, and a host cannot interpret that for a system that it does not know.

Showing SHUTOFF with the power left on would be false for both. ACTIVE says that the machine is on, which is true.

**What changed.** The manual states the condition.

**Test.** `test_a_guest_that_panics_without_its_driver_is_noticed` in `tests/agent/test_libvirt_faults.py` is expected to
fail.
