# Retiring a region ends some members' tokens

**Open.** No fix has been tried yet.

**Found by** a model, testing the operator's tools.

**How it shows.** A member's token gets 401 after `region retire`, if it came from the first login with a secret that 0.6.0 stored. Only admins' tokens should end.

**Cause,** from reading the code. `issue` in `directory/sign_in.py` has a region sign that first token, and a retired region's keys are withdrawn.

**Test.** `test_a_members_first_token_since_an_upgrade_outlives_a_region` in `tests/operations/test_open_moves.py` is expected to fail.
