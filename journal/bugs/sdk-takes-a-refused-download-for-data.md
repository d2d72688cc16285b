# openstacksdk takes a refused download for the image

A model found it with stock clients on real processes.

At a cut site with no copy, `download_image(stream=True)` raised nothing, and gave the 195 bytes of a 503 as the image. `openstack image save --file` wrote them over a good file,
and only then exited with 1. With no fault, a refused `import_image` raised nothing.

**Cause.** The client ignores these calls' statuses, and `_UNREAD` in `api/unread_refusals.py` lacks them, as it lacks [the upload](sdk-takes-a-refused-upload-for-done.md).
By its source, the client also ignores the status of `add_gateway_router` and `remove_gateway_router`, and reads any refused check of a token as "invalid".

**Fix.** The download and the import are listed, at the cost of a less readable message. The calls of routers and tokens were not tried.

**Tests.** `tests/images/test_unread_refusals.py`.
