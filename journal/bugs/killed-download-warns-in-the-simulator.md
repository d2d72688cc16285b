# A killed download warns in the simulator

**Found by** a model, reading the simulator's output.

**How it showed.** `aclose(): asynchronous generator is already running`, from `api/image/data.py`, some time after a node was killed during a download.

**Cause.** The simulator closes a dead process's coroutines, which leaves their generators marked as running. When the outer one was collected, it tried to close the inner. A real process's death runs nothing.

**Fix.** The outer generator only checked the token, so that check has moved into `ImageData.download`.

**Test.** `test_an_endpoint_that_dies_during_a_download_leaves_no_error` in `tests/images/test_copies.py`.
