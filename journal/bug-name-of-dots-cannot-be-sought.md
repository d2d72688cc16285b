# A server named with 255 dots cannot be sought by name

**Found by** a model, testing the API.

**How it shows.** The search gets 400.

**Cause.** As a pattern the name is too complex, so it is escaped to be sought as text. That makes it longer than a pattern may be.

**Still open.** No fix was tried. The escaped name travels to indexes, and those on 0.5.0 apply the same limit. The server can be read by its id, or sought by a part of its name.

**Test.** `test_a_name_of_the_most_dots_can_be_sought` in `tests/listing/test_own_writes.py`, expected to fail.
