# Open: a user's second listing makes a walk by id markers skip servers

**Found by** a model, testing the fixes to listings on real nodes.

**How it showed.** A page sorted by name or by `updated_at` ended with a server that then changed. The same user listed in that order again,
and that listing ended with it too. The first walk then got an empty page, and missed six of nine servers. It showed in six rounds of six, and in none without the second listing.

**Cause.** `PageEnds` keeps one place for each user, order and server: the latest.

**Not fixed, and no fix has been tried.** Keeping the earliest place would loop a walk that meets the server twice. Noting no last page, and keying by the filters, would narrow it. `next` links are not affected.

**Test.** The last in `tests/listing/test_open_bugs.py`.
