"""How a site proves, with a replica dead and no operator, that the others' disks lack nothing.

A few of its hosts are witnesses. The log names them, and the replicas that are *awaited*. Every
commit, election and recovery involves all the awaited replicas, or else a majority of the
witnesses. So whatever a disk has forgotten, any other awaited replica or those hosts still know it.

Replicas take from a host only the numbers that they sealed, so the worst that it can do is forget.

verification/recovery/witnesses.pml is the model of these rules.
"""
