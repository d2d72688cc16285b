# Saved memory and cached images were trusted without a check

**Found by** a model, reading the code, and then shown with real guests.

**How it showed.** A host lost a suspended guest's directory, and the tenant rebuilt it. The old memory was restored over
the new disk. A cached image that had been damaged got new disks put on it, and a drain would then erase the good copy.

**Cause.** libvirt keeps saved memory apart from the disks, and the driver dropped it only for a guest that it had a
record of. An image was checked only when it was fetched.

**Fix.** Power is cut, and saved memory dropped, before any new disk is installed. A guest is paused before it is saved
and is restored paused, so that a daemon's death cannot leave it running beside its saved memory. That second case was
not reproduced. The cache checks an image for each launch, rebuild and arrival, and fetches a damaged one again.

**Cost.** Each of those reads the whole image once; those that wait together share a check. Other guests that already
lie on a damaged file keep it until they are rebuilt or moved.

**Tests.** Those on saved memory and on a damaged image in `tests/agent/test_libvirt_faults.py`.
