# A test's port was taken before its node started

**Found by** a run of CI, where a node of `tests/node/test_installed.py` stopped with "Address already in use".

**Cause.** The test chose free ports, let them go, and started its nodes seconds later. Any other test's socket could get one meanwhile.
The operator's tests, some of `net`, `node` and `monitoring`, and two experiments did the same.

**Fix.** They all take their ports from `held_port`, which keeps each bound on every address, without listening. No limit or assertion changed.

**Tried first.** Holding the port on 127.0.0.1 alone. Some fleets listen on `::1`, where 72 of 5,000 other sockets got one of 100 such ports. None does now.

**Cost.** None in the product.

**Test.** `tests/lab/test_reservations.py`.
