# On a full disk, a stop started the guest again

**Found by** a model, reading the code, and then shown with a real guest whose record could not be written.

**Cause.** The guest stopped, its record could not be written, and the driver returned to the record, which said running.

**Fix.** A record is written into the file of the one before last, so it needs no new block, and a stop no longer
rewrites the domain's definition. A stop that fails all the same leaves the guest as it is, and reports that.

On a tmpfs that held the daemon's home too, and that another writer kept full, the old driver's stop failed at the
definition, and the new one's worked. If the disk was only filled once, both worked.

**Cost.** One more small file for each guest. A copy-on-write file system may still refuse the write.

**Tests.** `test_a_stop_that_cannot_be_recorded_leaves_the_guest_off` and
`test_a_record_is_written_in_room_that_it_already_holds`, in `tests/agent/test_libvirt_faults.py`.
