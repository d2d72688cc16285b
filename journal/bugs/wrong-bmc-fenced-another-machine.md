# A wrong BMC address fenced another machine

**Found by** a model, reading the manual of 0.8.0 for warnings that excuse a loss. It is fixed.

**How it showed.** Any BMC whose machine was on passed the check. When the host fell silent, the site switched that other machine off, and evacuated guests that might still run.

**Fix.** The agent greets its site with the machine's system UUID. It asks libvirt, as only root may read the firmware's. The leader asks the BMC with IPMI's Get System GUID or from Redfish's system, when it is set, every hour,
and just before it switches off, as an address can move. IPMI, SMBIOS and RFC 4122 order the bytes differently and [BMCs use each](https://github.com/ipmitool/ipmitool/issues/25), so all three count.

A UUID of all zeros or ones, or one that two of the site's hosts share, shows nothing. Such a host needs `--without-uuid`, which still refuses a UUID that differs.
A fake host has no machine, so it is compared only if its configuration states a UUID.

**Not checked.** No real BMC was at hand. The questions were tried against pyghmi's and sushy-tools' servers.

**Tests.** `tests/compute/test_wrong_bmcs.py`, and the last in `tests/operations/test_fencing.py`.
