# A restored site gave out another site's addresses

**Fixed.** Found by a model, testing the operator's tools on real processes.

A site was backed up and then given another network, and a second site was given the one that it had freed. After the first site's restore, a launch there got the address of a
server at the second.

Only the site's settings decided its network, and it told its region the old one again. The settings now have the revision of the network's last change, and the region keeps the
later of two. A restored site asks for it (`compute/restores/own_network.py`).

The cost is that a restored site gives out no address of its own network until its region has answered. The doctor names that wait. A backup from before the fleet's upgrade to
0.8.0 is asked about only once. A change made with `--allow-overlap` that never reached the region is still lost, as are the site's other settings.

Test: `tests/compute/test_restored_network.py`.
