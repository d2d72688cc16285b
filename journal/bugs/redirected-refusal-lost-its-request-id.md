# A paused node's refusal lost its request id

**Found by** a model, reading [the fix for refusals that the SDK ignores](paused-node-hides-a-refused-role-removal.md). No release had it.

**How it showed.** In a unit test, the 303 for a request that had waited too long had no `X-OpenStack-Request-Id`.

**Cause.** The redirect was a new reply. The gateway sets the id afterwards, but the server and the worker set it before.

**Fix.** The redirect keeps the refusal's headers, at no cost.

**Test.** `tests/api/test_unread_refusals.py`.
