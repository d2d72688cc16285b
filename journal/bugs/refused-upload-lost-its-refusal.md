# A slow upload never heard its refusal

**Found by** a model, with the stock client on real processes. It is fixed.

**How it showed.** A qcow2 file that was registered as `raw` took 45 s to send. The command ended with a TLS error after 31 s, and never showed the 400.

**Cause.** Python's clients read nothing until they have sent their whole body. The node read and discarded the rest, but counted that as a stall, and dropped the connection.

**Fix.** Each discarded part counts as progress. Silence for 30 s still ends it, and a crowded node still drops the connections of whoever has most.

**Test.** The last in `tests/api/test_streams.py`.
