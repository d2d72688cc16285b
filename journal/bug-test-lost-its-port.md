# A test's port was taken before its node started

**Found by** a run of CI, where a node of `tests/node/test_installed.py` stopped with "Address already in use".

**Cause.** The test chose free ports, let them go, and started its nodes seconds later. Any other test's socket could get one meanwhile.

**Fix.** It keeps each port bound, without listening, until the test ends. No limit or assertion changed.

**Cost.** None in the product.

**Elsewhere.** `tests/operations/desk.py` and a few tests of `net`, `node` and `monitoring` still let a chosen port go before it is used.
