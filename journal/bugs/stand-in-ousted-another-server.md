# A returning host cost another server of the set its disk

**Fixed.** A stand-in stores whose place it fills (`SetStamp.place`), and is the one to go when that server is back (`compute/sets/stand_ins.py`).

A model, testing hosts' failures on real processes, sent an empty `PUT` of a set while one host was silent. When the host returned, the site kept the minute-old stand-in, and deleted a
stopped server on a host that had never failed. With no `PUT` at all, a member that was being resized went the same way in the simulator.

**Cause.** The site guessed that the surplus was a stand-in from whether it had launched since the set last changed. Even then it spared only stopped servers.

A plain flag was rejected. A stand-in whose server is gone for good is a member like any other, and would have been the first to go for ever after.

**Cost.** A set's server has one more field. Stand-ins are launched one to a transaction. A site keeps one server too many while a spare stand-in is locked.
A stand-in that 0.7.0 launched has no mark, so the old guess still applies to it.

**Tests.** `tests/compute/sets/test_kept_disks.py`.
