# A move at a cut site waited for a deleted image

**Found by** a model, testing real guests.

**How it showed.** A drain at a cut site left the guest off on both hosts until the cut healed.

**Cause.** The site looked up the image for an arrival, which does not use it. Only a region can say that a record is
missing, and the agent asked again for ever.

**Fix.** An arrival gets no image. A step that needs one fails once it has waited 60 s for the region. Nothing has been
done to the guest by then.

**Cost.** A launch whose image had not reached its site before a cut now ends in ERROR, where it waited for the heal.

**Tests.** The last two of `tests/compute/test_real_disks_and_images.py`.
