# A retiring API worker breaks long uploads and downloads

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** Load starts a worker, a transfer lands on it, and the load ends. About 5.5 minutes later the connection breaks, and an uploaded image is left `saving`.

**Cause,** by reading. `HttpServer.drain` in `api/server.py` gives up after 320 s even while it serves a request, and the worker then exits.

**Test.** `test_a_worker_that_retires_by_choice_waits_for_its_upload` in `tests/api/test_open_long_transfers.py` is expected to fail. It shortens that limit, and drains a server with no worker around it.
