# Trusts that can never work again use up the limit

**Found by** a model, testing on real processes.

**How it shows.** A user with 1,000 trusts that have expired, or whose trustees are deleted, gets 403 for a new one.

**Cause.** `directory/rules.py` counts them, and nothing removes them.

**Fix.** At the limit, the endpoint deletes one dead trust and tries again (`directory/credential_room.py`). It has expired only if the clocks of both the home and the endpoint say so, and its trustee is gone only if that user's home says so. Expired application credentials had the same fault, and give way too.

Not counting them was rejected, as one user could then store any number. A cascade from the trustee needs an index that stored data lacks, and would not cover expiry.

**Cost.** A create at the limit also waits for a deletion. Dead trusts stay listed until then.

**Test.** `test_only_a_dead_trust_gives_way_at_the_limit` and the next in `tests/api/identity/test_trusts.py`.
