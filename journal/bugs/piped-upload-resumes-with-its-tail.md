# A repeated upload from a pipe becomes active with only its tail

A model found it with the stock client on real processes, while testing [the 403 for ended uploads](ended-upload-resumed-with-its-tail.md). 0.7.0 has it too.

**0.9.0 refuses every `raw` upload that may be a tail,** and lets an empty one activate nothing. A `qcow2` tail fails its header's check. That closes what is called left below,
and both memories of a first try are deleted, with their three calls, a site's record and two writes for each pipe. They guessed, and no node can see a try that a proxy lost.
The cost is a step for users: raw pipes need `--size`, and openstacksdk 4.13 and gophercloud can send only `qcow2`. Twenty of Tempest's tests that passed now fail, as they send raw files in chunks. Refusing only the clients that are known to repeat with a tail would spare those, but would guess by a header that any program may lack. An empty repeat still gets 204, as a script's `openstack image create` with no file sends the same bytes, but its image stays `queued`.
The rest of this entry describes 0.8.0.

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

**A try that the region never heard of.** A second model showed two such cases on real processes, each with exit 0:

- The first try reaches an endpoint whose site is cut, and its connection breaks before the client reads the refusal. With `OS_CONNECT_RETRIES`, the repeat comes after the cut.
- A proxy answers the first try with its own 503. The client repeats with no setting.

The first is fixed. The site stores a note of a stock client's try before it asks the region anything (`images/unheard_tries.py`), and refuses a second while the region knows of none.
That costs such an upload two writes at its site. A note in the endpoint's memory would miss a repeat that reaches another process.

**A repeat at another site, and a node that dies at once.** A second reader held that these had fixes left. A stock client sends its first try on the connection that made the image,
so the image names that node (`Image.made_through`). For an hour, whoever gets such an upload asks it whether its site has a note, and whether it has restarted or lost a worker since. Either gives 409, and silence gives 503.
Passing notes on to the region at a heal was rejected, as a repeat can come first. The cost is one more call, and the refusal of an honest first try if that node fails just after making the image.

**What is left.** Take a pipe that holds H and T, whose first connection lost H, and a pipe that holds only T. Behind a proxy that opens a connection for each request and answers the first with its own 503,
every node sees the same in both. The first try is also missed if its site could store nothing, or if a proxy sent it to another node than the one that made the image, and that node died at once or the repeat went to another site.

Two remedies would refuse honest uploads. Taking a pipe only on the connection that made its image refuses every pipe behind such a proxy. Refusing every `raw` upload of no stated size
leaves Ansible with openstacksdk 4.13 no way to upload one. Refusing only a stock client's `raw` pipes would spare Ansible's files, which have a length,
but every such pipe would then need `--size`.

**Tests.** `tests/images/test_repeated_pipes.py`.
