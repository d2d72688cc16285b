# A repeated upload from a pipe becomes active with only its tail

**Open.** A model found it with the stock client on real processes, while testing [the 403 for ended uploads](ended-upload-resumed-with-its-tail.md). 0.7.0 has it too.

A member piped 24 MiB into `openstack image create`, which exited with 0 in both cases:

- The token ended after the request had begun, but before the pipe gave any data. The image became active with no data.
- With `OS_CONNECT_RETRIES=2`, the endpoint restarted half-way. The image became active with the last 12 MiB. Without that setting the command fails.

**Cause.** The client repeats the request with what it has yet to read, and states no size for a pipe. `_take_data` in `api/image/data.py` waits for the first 512 bytes,
and then has the region begin the upload. The region answers an ended token with 401, before the check that gives 403 has run. After a broken connection, nothing remembers the first try.

**What could mend it.** Nothing was tried. A chunked upload with no stated size could get 403 in place of every 401. The image could keep a digest of a broken upload's first bytes,
and refuse a repeat of no stated size that is empty or begins otherwise. That misses a tail that begins as the file does.

**Until then,** give `--size` or `--file`.

**Tests.** Both in `tests/images/test_repeated_pipes.py` are expected to fail.
