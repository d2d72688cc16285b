# A failed step hid a grown disk from its site

**Fixed.** In `disks` seed 700128, a host held 2 GB more than its site had booked. A resize had grown a disk and then failed, after its guest had run, so the disk kept its size.
The agent listed that size twice, but a further step was under way each time. The site left it to that step's report, and the report of a failure gives no size.

**Rule.** If a busy server's guest is listed as larger than its flavor, its host lists its guests again once the server is at rest. Moves already did that for other differences.

**Test.** `test_a_guest_found_larger_during_a_step_is_charged_though_the_step_fails`.
