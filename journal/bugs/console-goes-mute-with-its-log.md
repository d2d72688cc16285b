# A serial console goes mute with its guest's log

**Open.** A model found it on real processes, while testing [the named pipe](hung-daemon-stalls-guest-with-console.md), which caused it.

**How it showed.** A guest prints while its host's disk is full for a few seconds, or `virtlogd` is killed. From then on its console opens, but shows nothing and gives no reason.
On 0.7.0 the console still answers.

**Cause.** `agent/libvirt/piped_port.py` reads the output from the log. `virtlogd` gives a log up at its first failed write, and QEMU gets a new one only when it starts.

**Ways that were weighed, and not built.**

- A second pipe or a socket for the output makes the guest wait for a frozen or dead agent.
- A plain file outlasts a full disk, but only the agent could trim it. While that is down, a tenant could fill the disk.
- With UDP, any user of the host could type to the guest.
- Going back to the pty lets a hung daemon stop a guest's programs, which is worse than a mute console.

QEMU's `chardev-change` may give a running guest a new log. libvirt has no call for it, and it was not tried.

**Test.** `test_a_console_outlasts_libvirts_log_daemon` in `tests/lab/test_serial_consoles.py` is expected to fail.
