# openstacksdk takes a refused download for the image

**Open.** A model found it with stock clients on real processes. Its two tests in `tests/api/test_open_client_faults.py` are expected to fail.

At a cut site with no copy, `download_image(stream=True)` raised nothing, and gave the 195 bytes of a 503 as the image. `openstack image save --file` wrote them over a good file,
and only then exited with 1. With no fault, a refused `import_image` raised nothing.

**Cause.** The client ignores these calls' statuses, and `_UNREAD` in `api/unread_refusals.py` lacks them, as it lacks [the upload](sdk-takes-a-refused-upload-for-done.md).
By its source, the client also ignores the status of `add_gateway_router` and `remove_gateway_router`, and reads any refused check of a token as "invalid".

**What could mend it.** Nothing was tried. List those calls.
