# Trustees that had only rebooted threw the last copy away

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A power cut rebooted every site and cost the region its disks. After a plain restore, a confirmed network, subnet and rule got 404. A key pair of the same age was there.

**Cause.** A rebooted site's disks may have gone back, so its copy cannot prove what the region gave out. It expressed that by erasing the copy's head and seal. A site's restore or vouch did the same.
A restore also ignored the copies of a set that had just ended.

**Fix.** Doubt now only stops a copy from counting. A region that finds too few that count [salvages](../design/salvage.md) the fullest sealed copy of any kind.

The simulator showed two more losses in that salvage:

- It ignored a plan whose digest the directory lacked, as after 17 further changes. It now takes whatever the directory still marks, from every copy.
- It kept what it found in a table that is not deposited, so a second loss before every site had answered undid it. It now stores the plan itself.

**Cost.** `Deposit` has a new field, `sealed_for`. A node of 0.7.0 takes a doubted copy for none, as it did.

**Tests.** The first three in `tests/recovery/test_salvage.py`.
