# openstacksdk takes a refused upload for done

**Open.** Found by a model, testing the clients. Its test in `tests/api/test_client_gaps.py` is expected to fail.

## What happened

Where openstacksdk ignores a status, a refusal should come as a 303 that makes it fail. The documents do not name
uploads among those calls.

`conn.image.upload_image` of 2 MiB under a quota of 1 MiB returned an image and raised nothing. The image stayed
`queued`, with no data. That call is deprecated, but `Image.upload` ignores the status too. `create_image` and the
command line do check.

## Cause

`_UNREAD` in `src/skerry/api/unread_refusals.py` lacks the PUT of an image's file.

## What could mend it

List that call, if the client can follow a 303 after a streamed body, or else document it.
