# A restart left waiting requests unanswered

**Found by** a model, reading the records of an upgrade in which 11 launches had no answer.

**How it showed.** A launch that was waiting for quota at a restarting node lost its connection.

**Cause.** The node finished its requests for 6 s, and a request may take 9.

**Fix.** It waits 9.5 s, and its workers a second more. A request that begins on an open connection after the node has begun to
leave can still be cut short.

**Cost.** Up to 3.5 s more for each node that has such a request.

**Test.** `tests/api/test_draining.py`.
