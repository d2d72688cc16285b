# A marker of a silent site's service was called unknown

**Found by** a model, reading an earlier fix. The simulator showed it.

**How it showed.** `GET /os-services?marker=` got 400 if the marker's site had been cut since the page before. A client takes that for its own mistake, and does not try again.

**Cause.** The marker was sought only among the hosts of the sites that answered.

**Fix.** It is sought as a hypervisor's marker is, so one that is not found gets 503 while any site is silent.

**Cost.** A marker that is really wrong also gets 503 then.

**Test.** `test_the_services_after_the_last_are_none` in `tests/api/test_stock_client_traps.py`.
