# One index node with a wrong date made sites list as if they were cut

**Found by** a model, testing the core.

**How it shows.** In a lab of five sites and one region, one of the two index nodes has its clock a day ahead. Two sites then give 503 to polls.
One of those also refuses the fleet's list, and the other names four healthy sites. The doctor finds no problem. If that node is killed instead, every call gets 200.
A poll should get 503 only if [no fit index node answers](../../docs/reference/listings.md#polling-for-changes).

**Cause.** That node takes every token for expired, as is documented. But its 401 ends the call to the whole region, and `_ask_region` in
`listing/endpoint/asking.py` takes it for no answer, and never asks the other member. With more regions, the endpoint should turn to the next one.

**Fix.** An index node gives a 401 only if its clock is within 2 s of the time on which most sites agree. Otherwise it says that it is unavailable, and the call goes on to the next member.
That covers pages, polls, look-ups, use and summaries, and older endpoints. We did not make every call to a group go on after a 401, as each bad token would then wait for a dead member.

**Cost.** One more round trip for a listing that meets such a node. The doctor still does not compare clocks.

**Test.** `tests/listing/test_index_with_a_wrong_date.py`.
