# Disks that all went back let launches in before guests were compared

Found by a model, reading the manual, which admitted it. With every replica's disk rolled back across a reboot, a site
gave a forgotten guest's address to a new server.

**Cause.** Only a restore made launches wait, and the store cannot tell such a rollback from a power cut.

**Fix.** A leader that rebooted together with others, and has seen no leader since, marks every host that is up as awaited before it
serves. Launches and steps wait for up to 5 s, and then get 503, until each has listed its guests or is found down. An ordinary election marks nothing.

**Not fixed.** A host that stays silent for 20 s is not waited for, or one dead host would stop a site after every power
cut. If it holds a forgotten guest, its address can be given out again, and the older guest is stopped when the host
returns. Quota is not recounted, as nothing shows that payments were forgotten.

**Cost.** After a whole site's power cut, launches and steps wait for the agents, and for up to 20 s if a host is dead.

**Test.** The last four tests of `tests/compute/test_restored_guests.py`. The very last shows what is not fixed.
