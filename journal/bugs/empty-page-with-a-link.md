# An empty page ended a stock client's listing

**Found by** a model, testing with stock clients.

**How it showed.** With no fault, a listing gave no server and a `next` link. openstacksdk stops at an empty page, so `find_server` gave None for a server that existed.

**Cause.** An index's page of bulky rows ends by its size. The endpoint then took out the rows that it knew to have changed since, which could be all of them.

**Fix.** The endpoint reads on from an empty page until it has a row or the list ends, whatever emptied it. The result has the greater age, and names the sites that either page did.

**Cost.** One more round trip for each page that is passed over.

**Test.** `test_no_page_is_empty_while_rows_follow` in `tests/listing/test_large_pages.py`.
