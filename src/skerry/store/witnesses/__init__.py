"""How a site proves, with a replica dead and no operator, that the others' disks lack nothing.

Its hosts are witnesses. The log names them, and the replicas that are *awaited*. Every commit and
election involves all the awaited replicas, or else a few witnesses. A recovery hears all the
awaited replicas, or else so many witnesses that two of those few are among them. So whatever a disk
has forgotten, another awaited replica or two of those hosts still know it.

Replicas take from a host only the numbers that they sealed, so the worst that it can do is forget.

verification/recovery/witnesses.pml is the model of these rules.
"""
