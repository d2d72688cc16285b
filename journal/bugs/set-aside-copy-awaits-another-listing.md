# A server is not put on its set-aside copy until a host lists its guests again

**Found by** a model, testing the operator's tools with real guests.

**How it showed.** A site's nodes lost their disks while a drain moved six guests, and the site was restored. One server ended in ERROR on the move's target, which had no disk of it, with "Rebuild or delete it". Its only disk was set aside on the source. It was put on that copy 15 s later, just as `skerry doctor` made the hosts list their guests. That was one run. Two more, which killed the nodes once a copy had arrived, ended well.

**Cause,** from the code and the simulator. `Reconciler.fall_back` does nothing while any host is unheard, and a host is unheard until its own first listing has been compared. Nothing calls it again once the last host is heard. A hard reboot meanwhile makes a blank disk, though the old one is kept.

**Fix.** A restored site's upkeep calls it for each set-aside copy, once no host is unheard. That also covers a last host that is removed. It was tried only in the simulator.

**Cost.** Each leader of a site that was ever restored reads the claims once, in turns.

**Test.** `tests/compute/test_falling_back.py`.
