# After a restore, any action could grow a guest unchecked

Found by `fleet` seed 95915182, and by a model testing real guests. A guest shrank after the backup, and its room or quota
was sold. Any later step carried the backup's flavor. After `os-resetState` that gave 10 cores under a limit of 8, and a
drain checked no quota at all. A real disk that had grown was left uncounted by the hard reboot that the fault advised.

**Cause.** Quota was checked only while the status was ERROR, and a claim was taken as proof of room.

**Fix.** `Progress.require_means` decides by the size at which the guest was last seen, for the API, drains and evacuations
alike. A step that would grow the guest needs recounted quota, and room that its host really has. A real disk cannot shrink,
so the server's flavor takes the size of a larger one that is found.

**Failed try.** Judging by the claim's last instruction overstated the guest once an instruction had failed.

**Cost.** Such a server gets 409 for every step but a delete, even a stop, until there is room for its flavor.

**Test.** `tests/compute/test_restored_room.py`, which needs no seed, and the last test of `test_restored_guests.py`.
