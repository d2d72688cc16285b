# A server named with 255 dots could not be sought by name

**Found by** a model, testing the API.

**How it showed.** The search got 400.

**Cause.** As a pattern the name is too complex, so it was escaped to be sought as text. That made it longer than a pattern may be.

**Fix.** A name that is no valid pattern travels as a condition of its own, `name__contains`, and is never compiled. That also mends a long name of wide characters, whose escaped form had too many steps.
An index of 0.5.0 ignores the condition, so the endpoint tests each row too.

**Cost.** While its index runs 0.5.0, such a search reads the project a page at a time.

**Tests.** The last two in `tests/listing/test_own_writes.py`.
