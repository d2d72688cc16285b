# One index node with a wrong date makes sites list as if they were cut

**Open.** `tests/listing/test_index_with_a_wrong_date.py` is expected to fail.

**Found by** a model, testing the core.

**How it shows.** In a lab of five sites and one region, one of the two index nodes has its clock a day ahead. Two sites then give 503 to polls.
One of those also refuses the fleet's list, and the other names four healthy sites. The doctor finds no problem. If that node is killed instead, every call gets 200.
A poll should get 503 only if [no fit index node answers](../../docs/reference/listings.md#polling-for-changes).

**Cause,** by reading. That node takes every token for expired, as is documented. But its 401 ends the call to the whole region, and `_ask_region` in
`listing/endpoint/asking.py` takes it for no answer, and never asks the other member. With more regions, the endpoint should turn to the next one.

**A possible fix.** Ask the region's other members after one refuses a token that the endpoint has accepted, and let the doctor compare clocks.
