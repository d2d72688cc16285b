# A deleted flavor still read 200

**Found by** a model, testing with stock clients.

**How it showed.** After a flavor with the id `small` was deleted and another was named `small`, clients showed the dead one, could
not launch by that name, and "deleted" the live one without effect.

**Cause.** A deleted flavor's record is kept for markers, and the routes that show a flavor served it.

**Fix.** They answer 404.

**Cost.** Before microversion 2.47 a server names its flavor only by id, and a client can no longer look up a deleted one's size.

**Test.** `tests/api/test_stock_client_traps.py`.
