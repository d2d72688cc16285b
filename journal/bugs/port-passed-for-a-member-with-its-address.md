# A port passed for a member that had its address on another network

Found by a model, reading the filters, and shown in the simulator. A subnet that is not routed may overlap a subnet on another network of the same
router. Two of a project's ports can then have one address, and a remote-group rule admitted both if either was a member.

**Cause.** Hosts know a member by its address and its router, and not by its network.

**Fix.** A site lists such an address only if every port that has it is a member. Telling hosts each member's network would have been exact, but changes
what every guard is sent.

**Cost.** While the two ports exist, the rule refuses the true member too.

**Test.** `test_a_port_does_not_pass_for_a_member_that_has_its_address_elsewhere` in `tests/networks/test_far_ports.py`.
