# A retiring API worker breaks long uploads and downloads

**Found by** a model, testing on real processes.

**How it showed.** Load starts a worker, a transfer lands on it, and the load ends. About 5.5 minutes later the connection breaks, and an uploaded image is left `saving`.

**Cause.** `HttpServer.drain` in `api/server.py` gives up after 320 s even while it serves a request, and the worker then exits.

**Fix.** A worker that its node dismisses stays until its last request has ended, even if it is hurried because too many are leaving. A node that stops still kills it.

**Cost.** A slow transfer keeps a worker's memory. To bound that, no worker starts while over twice the most that may serve are leaving.

**Test.** `test_a_worker_that_retires_by_choice_waits_for_its_upload` in `tests/api/test_long_transfers.py`.
