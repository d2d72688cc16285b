# Retiring a region ends some members' tokens

**Found by** a model, testing the operator's tools.

**How it showed.** A member's token got 401 after `region retire`, if it came from the first login with a secret that 0.6.0 stored.

**Cause.** Such a secret has no login key, so a region signed that token, and a retired region's keys count for nothing.

**Fix.** The site waits until the key that the region stores has reached it, and then signs an ordinary token.
We did not let a retired region's keys lapse slowly instead, as a region may be re-homed because it was stolen.

**Cost.** That one login takes up to 3 s longer. While the user's home is down, each of their logins does.

**What remains.** If the key does not come in time, as when the user's home is down, the token rests on the region's signature alone, and still ends with that region.

**Test.** `test_a_members_first_tokens_since_an_upgrade_outlive_a_region` in `tests/operations/test_after_moves.py`. The next test shows what remains, and is expected to fail.
