# `openstack role remove` exits with 0 at a paused node, and the role stays

**Fixed.** Found by a model, testing the clients. Its test is in `tests/api/test_client_gaps.py`.

## What happened

Where openstacksdk ignores a status, a refusal should come as a 303 that makes it fail, and a pause should never cost a
right answer.

A node was paused for 9.5 s as the stock client sent its DELETE. The command printed nothing and exited with 0, and 7 s
later that user still launched a server. The node had answered a plain 503 ("waited too long") on waking. With an API
worker on the connection, the answer was a plain 504, with the same result. After a pause of 3 s the role was removed.

## Cause

Only `Gateway._finish` calls `made_plain`. The `_refusal` of `src/skerry/api/server.py` and that of
`src/skerry/node/workers/worker.py` pass it by. By reading, so does the 429 for held bytes, and every other call in
`_UNREAD` is affected too.

## Fix

Both `_refusal`s now call `made_plain`, at no cost. A refusal made while a request is still arriving, as the 429 for held
bytes is, stays plain, since its client is not known yet. A change of roles has no body to hold.
