# A read by id gets 404 for its query

Open. Found by a model, reading the network API, and shown in a lab. `GET /networks/ID?router:external=true` gets 404 for a private network that exists.

**Cause.** `show_row` hands its query to the code that filters lists.

**Test.** `test_a_read_by_id_finds_its_item_whatever_the_query` in `tests/api/network/test_spellings.py`, which is expected to fail.
