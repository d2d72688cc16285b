# A read by id got 404 for its query

Found by a model, reading the network API, and shown in a lab. `GET /networks/ID?router:external=true` got 404 for a private network that exists.

**Cause.** `show_row` and `show_port` handed the query to the code that filters lists.

**Fix.** They read only `fields`, `complete` and `freshness`.

**Cost.** None.

**Test.** `test_a_read_by_id_finds_its_item_whatever_the_query` in `tests/api/network/test_spellings.py`.
