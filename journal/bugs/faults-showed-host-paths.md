# Faults showed tenants their host's paths

**Found by** a model, reading the code, and then shown with a real guest whose config drive was missing.

**Cause.** The words of libvirt, `qemu-img` and the operating system became the server's fault unchanged.

**Fix.** The driver takes the directories out of every failure that it reports, and logs the whole text.

**Cost.** An operator needs the agent's log for the full path.

**Test.** `test_a_fault_names_no_directory_of_the_hosts`, in `tests/agent/test_libvirt_faults.py`.
