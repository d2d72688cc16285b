# Publishing never ended against a region on 0.5.0

**Found by** a model, testing the operator's tools.

**How it showed.** With only the operator's machine upgraded, `revoke`, `rotate` and `fleet publish` rewrote one group for ever.

**Cause.** A home on 0.5.0 stores a group without `has_enrolled`. The operator compared the stored group with the register's, found them different, and published again.

**Fix.** The operator marks as published the group that it sent with the stored version. Every command publishes through that one place.

**Cost.** The fleet's copy lacks the field until the group next changes, and is judged by 0.5.0's rule meanwhile.

**Test.** `test_publishing_ends_though_the_home_drops_a_field_that_it_does_not_know` in `tests/node/test_old_register.py`.
