# After a power cut, a far site's large plans kept a whole region's networks down

**Found by** a model, testing the salvage of large plans.

Seven projects each had 900 rules and a server at a far site. The whole fleet rebooted with its disks. With 2% loss, their networks and groups still got 503 after three minutes, and the doctor said that the region awaited that healthy site.
With 1% loss they returned after 70 s, and with four projects after 90 s.

**Cause.** A region whose trustees have rebooted asks every site for its copies. `networks.shares` answered with up to 2 MB of whole plans, which had 8 s to cross the link. After a timeout the region asked for the same again.

**Fix.** `networks.share_parcels` sends about 32 kB at a time, in the [pieces](../design/plans-in-pieces.md) that go the other way. Until the fleet is upgraded, plans still go whole, but a large one ends its page.

**Cost.** A round trip for each 32 kB. The case with 2% loss now ends in 57 s. A site whose answer fails is still asked again from its first project.

**Test.** `test_large_plans_return_over_thin_links`, in `tests/recovery/test_salvage.py`, for a reboot, a restore and a re-homing.
Its links carry 70 kB a second. At 40 kB a second, shared with the regions' own replication, the restore and the re-homing did not end in the test's time even with the fix.
