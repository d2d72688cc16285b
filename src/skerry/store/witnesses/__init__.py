"""How a site proves, with a replica dead and no operator, that the others' disks lack nothing.

A few of its hosts are witnesses. The log names them, and the replicas that are *awaited*. Every
commit, election and recovery involves all the awaited replicas, or else a majority of the
witnesses. So whatever a disk has forgotten, any other awaited replica or those hosts still know it.

A host is trusted to remember, and for nothing else: replicas take only numbers that they sealed.

verification/recovery/witnesses.pml is the model of these rules.
"""
