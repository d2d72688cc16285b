# openstacksdk takes a refused upload for done

Found by a model, testing the clients.

## What happened

Where openstacksdk ignores a status, a refusal should come as a 303 that makes it fail. The documents do not name
uploads among those calls.

`conn.image.upload_image` of 2 MiB under a quota of 1 MiB returned an image and raised nothing. The image stayed
`queued`, with no data. That call is deprecated, but `Image.upload` ignores the status too. `create_image` and the
command line do check.

## Cause

`_UNREAD` in `src/skerry/api/unread_refusals.py` lacks the PUT of an image's file.

## Fix

That call is listed. `create_image` marks its images with a property, and keeps getting the plain status, on which it acts.
A program that calls `Image.upload` and reads the status itself now gets an exception that spells it.

The tests are `test_a_refused_upload_makes_the_sdk_fail` in `tests/api/test_client_gaps.py`, and the last in `tests/images/test_repeated_pipes.py`.
