# A host's name was taken as another host's number

**Found by** a model, testing the operator's tools.

**How it showed.** A dead host was named by its asset tag, 100001. `host fence` and `host evacuate` acted on the healthy host
whose number that is, at another site, and its servers lost their disks.

**Cause.** One look-up took a name, a UUID or a number, wherever it was called from, and tried digits as a number first.

**Fix.** What asks for a name (the commands, a launch, an aggregate, a service's `host`) matches a name or a UUID, and never a
number. A path that changes a service takes digits only as a number, so a repeated delete cannot fall on a host of that name.
Showing a hypervisor tries the number and then the name. Refusing such names at import would not have helped a fleet that has them.

**Cost.** The commands no longer take a host's number. The manual never said that they did.

**Tests.** `tests/api/compute/test_hosts_named_by_digits.py` and `tests/operations/test_named_targets.py`.
