# A power cut lost the receipts that the log still held

**Fixed.** A node has its trail's directory before it takes the receipts of its replayed log.

**Found by** a model, testing the audit trail's writes from a thread. 0.7.0 has the same bug.

**How it showed.** A tenant renamed a server 150 times. The site's three nodes were killed, and the renames' entries and receipts were taken from the audit files, as a power cut takes what is not synced.
After the restart, `skerry audit` had no trace of 111 of them. With 30 renames it had them all.

**Cause.** Receipts' files are synced only before a compaction, as a restart finds the rest in the log. But the trail got its directory only after the node had started.
Each full batch of 64 replayed receipts went to the shelf in memory, which was then thrown away. The tests gave the trail its directory earlier than a real node did.

**Fix.** `start_node` takes the directory, and the tests pass it in the same way. That alone was not enough: a replay comes in one step, so the bound on entries that wait for
a hung disk dropped the newest receipts of a long log. The bound now applies only while a write is under way.

**Cost.** None known.

**Test.** `test_a_power_cut_loses_no_receipt_however_many_the_log_holds` in `tests/monitoring/test_audit_receipts.py`.
