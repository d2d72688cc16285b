# Reads did not wait for hosts after a power cut

**Fixed.** Found by a model, testing power cuts.

Just after a site's power cut, a read of a server that it lacked got 503 at once, while its hosts were still reconnecting. Changes waited for them.

`expects_its_hosts` asked for a restore as well as a recent return. It now asks only for the return. For those 5 s a status call takes the slower path.

Test: `test_a_read_just_after_a_power_cut_waits_for_the_hosts` in `tests/compute/test_restored_reads.py`.
