# A serial console goes mute with its guest's log

A model found it on real processes, while testing a named pipe that was [the first fix for a hung daemon](hung-daemon-stalls-guest-with-console.md). No release has it.

**How it showed.** A guest prints while its host's disk is full for a few seconds, or `virtlogd` is killed. From then on its console opens, but shows nothing and gives no reason.

**Cause.** With the pipe, the agent read the output from the log. `virtlogd` gives a log up at its first failed write, and QEMU gets a new one only when it starts.

**Fix.** The pipe is undone. The port is a pty again, which does not need the log, and the hung daemon is dealt with in another way.

**Ways that were weighed, and not built.**

- A second pipe for the output makes the guest wait for a frozen or dead agent. A socket's path may have only 107 bytes.
- A plain file outlasts a full disk, but only the agent could trim it. While that is down, a tenant could fill the disk.
- With UDP, any user of the host could type to the guest.
- QEMU's `chardev-change` could give a running guest a new output, but the agent cannot tell a failed log from a silent guest.

**Cost.** Each open console has a process again, and none opens while libvirt's daemon hangs, as in 0.7.0.

**Test.** `test_a_console_outlasts_libvirts_log_daemon` in `tests/lab/test_serial_consoles.py`.
