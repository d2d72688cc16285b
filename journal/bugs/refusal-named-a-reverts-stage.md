# A 409 named a stage of a revert that no read shows

**Found by** a model, checking a record of clients' requests.

**How it showed.** Reads showed `resize_reverting`, and a 409 between them named `resize_migrating`.

**Cause.** A revert between hosts is a move back, and only reads hid its stages.

**Fix.** The refusal names `Server.shown_task` too. It costs nothing.

**Test.** `test_a_refusal_during_a_revert_names_the_task_that_a_read_shows` in `tests/compute/test_resize.py`.
