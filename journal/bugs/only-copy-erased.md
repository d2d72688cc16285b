# A revert, a confirmation or a failed evacuation erased the only copy within reach

Found by a model, reading the code and then trying it on real processes. A revert to a dead host erased the running guest, a
move confirmed itself onto a dead host, and a host that came back erased a guest whose evacuation had built nothing.

**Cause.** Each erased first, and counted on a host that had not been asked.

**Fix.** Erase last.

- A revert between hosts is a move back: stop at the new host, start at the old, and only then erase. If the start fails,
  the guest starts again at the new host. It is stored as a move with its ends swapped, which a leader of 0.5.0 can finish.
- A confirmation first repeats the new host's last instruction, which changes nothing, and erases once that is answered.
- An evacuation's tombstone only stops the old guest until the new one is built (`compute/servers/left_copies.py`). If none is, as
  when the image was deleted, the server returns to the old disk once the fence is lifted.

**Failed tries.** Refusing while the other host is down was not enough, as a dead host reads up for 15 to 20 s. It stays
as a quick 409. Refusing to evacuate a server whose image is deleted would have taken away the rebuild that rescues it.
A revert from a fenced host at first only told that host to stop the guest, and `test_storm.py` saw both copies run once the
fence was lifted. That copy is now left behind like an evacuated one.

**Cost.** A confirmation between hosts takes one more exchange with an agent, after its 204. A revert waits for the guest
to shut down, where it cut the power, and if the old host has just died the guest stays off until that host returns or is
fenced. A host that keeps such a copy takes no new guests.

**Test.** `tests/compute/test_erasing_last.py`, and "a disk is erased last" in the `guests` scenario.
