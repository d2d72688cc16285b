# A repeated upload from a pipe becomes active with only its tail

A model found it with the stock client on real processes, while testing [the 403 for ended uploads](ended-upload-resumed-with-its-tail.md). 0.7.0 has it too.

A member piped 24 MiB into `openstack image create`, which exited with 0 in both cases:

- The token ended after the request had begun, but before the pipe gave any data. The image became active with no data.
- With `OS_CONNECT_RETRIES=2`, the endpoint restarted half-way. The image became active with the last 12 MiB. Without that setting the command fails.

Another model, testing the clients, found that any 503 does the same with no setting, and to Ansible's files too, as openstacksdk 4.13.0 states no size.

**Cause.** The client repeats the request with what it has yet to read, and states no size for a pipe. `_take_data` in `api/image/data.py` waits for the first 512 bytes,
and then has the region begin the upload. The region answers an ended token with 401, before the check that gives 403 has run. After a broken connection, nothing remembers the first try.

**Fix.** An upload whose headers do not show that it is whole gets 403 in place of any 401. Its image remembers that it was tried (`Image.first_try`, in `images/repeats.py`), and refuses
a second with 409 unless that begins with the same 512 bytes, and those are no pattern. A stock client's pipe is recorded as soon as its headers arrive, and can never be repeated.
Its 429 or 5xx comes as a 303, as the client repeats after a 503, and can be set to after the others.

A digest of the beginning alone was rejected: a raw disk often begins with zeros, and so does its tail. Refusing every second upload in chunks would have broken programs that do start again.

**Cost.** A stock client's pipe takes one more write at the region. A program that sends another file in chunks, or again one that begins with zeros, must state its size. Tries are remembered only once the whole fleet runs 0.8.0.

**What is left.** The first try may die unread, in a proxy or at a frozen endpoint. Take a pipe that holds H and T, whose first connection lost H, and a pipe that holds only T.
Every node sees the same bytes in both. Only refusing all pipes would help, and `--size` does.

**Tests.** `tests/images/test_repeated_pipes.py`.
