# An upload is reset if its copy to a second site takes over five minutes

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** The connection is aborted with no answer, 306 s after the file was sent.

**Cause,** by reading. `_Connection.expire` in `api/server.py` applies the limit for idle connections to one that is owed an answer.

**Test.** `test_an_upload_is_answered_however_long_it_takes_to_store` in `tests/api/test_open_long_transfers.py` is expected to fail. It shortens that limit.
