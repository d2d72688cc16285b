# A pending limit blamed healthy sites

**Found by** the chaos check, in its first long run after [its excuses were narrowed](checks-excused-bugs.md).

**How it showed.** An admin lowered a limit while its region had no majority. The region came back just before the deadline, and the 504
said that three healthy sites "did not answer".

**Cause.** The message listed every site that the ledger's last reading still awaited, even if that reading was as old as the change.

**Fix.** It names only sites that the ledger was seen to await for 1.5 s on end, and otherwise the region.

**Cost.** None. The status was right, and is the same.

**Test.** `tests/quota/test_pending_limit_names.py`.
