# An inventory's 931.513 GB became 931513 GB

**Found by** a model, testing the operator's tools.

**How it showed.** `fleet create` exited with 0, and registered a disk a thousand times too large.

**Cause.** One point or comma before three digits was always taken for a thousands separator.

**Fix.** Such a size is refused with its line and the reason, unless the row's `ram_mb` has the same mark. In `ram_mb` itself the mark still separates thousands, as no host has under 1,000 MB.

**Cost.** A row with `262144` and `4,000` must now be corrected.

**Test.** `test_a_size_that_may_have_decimals_is_not_read_as_thousands` in `tests/node/test_doubtful_inventories.py`.
