# An upload is reset if its copy to a second site takes over five minutes

**Found by** a model, testing on real processes.

**How it showed.** The connection is aborted with no answer, 306 s after the file was sent.

**Cause.** `_Connection.expire` in `api/server.py` applies the limit for idle connections to one that is owed an answer.

**Fix.** A connection that is owed an answer never expires. Its handler already bounds each wait for the client.

**Cost.** A client that has vanished keeps its connection until the copy ends.

**Test.** `test_an_upload_is_answered_however_long_it_takes_to_store` in `tests/api/test_long_transfers.py`.
