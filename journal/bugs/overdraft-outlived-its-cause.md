# After a limit was lowered, a cut site could not reuse its own ports

Found by a model, testing networks in a cut.

With three of six ports in use, a cut site deleted one and got 503 for the next.

**Cause.** Lowering a limit recalls idle allowances from all sites at once. Each but the last was told that they held too much, and nothing told it otherwise later.

**Fix.** When the allowances fit again, the region raises the plan's version, so every site asks. A site that knows of an overdraft returns what it frees.

**Test.** `test_a_cut_site_reuses_its_port_once_a_lowered_limit_is_met` in `tests/networks/test_copies.py`.
