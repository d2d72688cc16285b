# An inventory lost rows, or gave a host other sizes, with exit code 0

**Found by** a model, testing the operator's tools.

**How it showed.** An unclosed quotation mark in a note swallowed the later rows. Rows that a sort had put above the header
were dropped as titles. An unquoted `589,824` before an empty column of notes gave 589 MB and 824 GB. A changed position was
neither taken nor refused.

**Cause.** Each is valid CSV, or was never compared.

**Fix.** All four are refused. The reader's strict mode was not used: two ditto marks close each other and pass it, and it
refuses a space after a closing mark. Instead, no line within a cell may read as a row.

**Cost.** A row that has more cells than the header, and a bare number in a column of the operator's own, is refused too.

**Test.** `tests/node/test_doubtful_inventories.py`.
