# A gap in usage closed over a wrong bill

**Fixed.** Found by a model, testing restores on real processes.

A server was resized after the backup, and its host was off at the restore, so it was evacuated. Reports got 503 until that host returned, and then gave
14 vCPU-seconds for 162.

The site took spans only from a guest that the server went on to follow. `meter.amend` now takes them from every record that a host gives back, for the time
until the restore, even if the server has since been evacuated, resized or deleted. A server that was deleted a second time counts until its first delete.

Two cases leave a lasting gap in place of a wrong number: the wrong span has already gone into a sum, or a late host tells of the delete of a server that is
in use again.

Test: `test_a_late_host_mends_the_bill_whatever_became_of_its_server` in `tests/compute/test_restored_usage.py`.
