# A replayed log outran a sound disk, and receipts were dropped

**Found by** `test_a_power_cut_loses_no_receipt_however_many_the_log_holds` in `tests/monitoring/test_audit_receipts.py`, which began to fail after other changes. Which one moved its timing was not traced.

**How it showed.** After a power cut, one node's trail had 128 of 192 receipts, and it logged that its disk did not answer. The other nodes had them all. The test lowers the limit of waiting entries from 20,000 to 64.

**Cause.** The writer dropped entries past its limit whenever any write was under way. A log that is applied in several pieces meets a write that has only just begun.

**Fix.** It drops entries only while the write under way is late, which is after 1 s.

**Cost.** A disk that hangs can hold up to one more second's entries in memory.

**Test.** That test, unchanged.
