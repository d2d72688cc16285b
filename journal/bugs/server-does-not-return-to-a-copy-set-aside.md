# A server that lost its disk did not return to a copy that was set aside

**Found by** a model, running `python -m simulation --scenario guests --seeds 105`, which broke "no live disk is disowned".

**How it showed.** A server migrated, and its site was restored with the new host fenced, so it went on from its old disk. The fenced host returned, and its copy was stopped and set aside.
The old disk was then wiped. The server read as `ERROR`, with "Rebuild or delete it", though the other copy was still there. Nothing was erased, but no command could use that copy.

**Cause.** A server returned only to a copy in its `left_on`, which only an evacuation fills.

**Fix.** When a comparison finds a server with no guest, or a copy of such a server, it puts the server on the newest copy. Unlike an evacuation's, that disk may be older than the lost one.
So the server stays off and in `ERROR`, and its fault says why. If its own guest turns up before a hard reboot, it goes back to that.

**Cost.** It waits until no host is unheard, and then for the next comparison of either host, which `skerry doctor` can bring about.

**Test.** `tests/compute/test_copies_set_aside.py`.
