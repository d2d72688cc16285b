# Trusts that can never work again use up the limit

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** A user with 1,000 trusts that have expired, or whose trustees are deleted, gets 403 for a new one.

**Cause,** by reading. `directory/rules.py` counts them, and nothing removes them.

**Test.** `test_the_trusts_of_a_deleted_trustee_do_not_count_towards_the_limit` in `tests/api/identity/test_open_trusts.py` is expected to fail. It lowers the limit, and covers deleted trustees only.
