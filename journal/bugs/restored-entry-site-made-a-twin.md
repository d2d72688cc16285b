# A restored entry site let one key make two servers

**Fixed.** Found by a model, testing restores on real processes.

A keyed launch entered at one site and landed at another. The first was restored. One repeat found no room, and the next made a second server.

The region took a higher attempt from the same entry site as proof that the earlier one had ended. A restored site numbers its attempts from 0 again, so it proved nothing.
A claim now carries its entry site's latest restore (`KeyClaim.epoch`), and the proof holds only within one epoch. Otherwise the site that the attempt was sent to is asked.
A region of 0.7.0 drops the field, and has the fault until it is upgraded.

Dropping the proof altogether was considered. A cut site that had declined a key would then hold it up.

Test: `test_a_restored_entry_site_does_not_end_an_attempt_that_it_has_forgotten` in `tests/compute/test_restored_keys.py`.
