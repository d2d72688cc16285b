# A refused import leaves a queued image

**Found by** a model, testing the clients.

**How it showed.** `openstack image create --import` fails, as Skerry has no import, and left its image `queued`.

**Cause.** openstacksdk's `_upload_image_put` creates the image, and only then looks for the method in the reply's `OpenStack-image-import-methods`. That refusal comes before the `try` that deletes the image.

**Fix.** The reply to that one function's `POST`, known by its client and its `owner_specified.openstack.object`, names the methods. The client then asks, gets Skerry's own refusal, and deletes the image.
Every other reply, and `/v2/info/import`, still names none. Deleting idle `queued` images was rejected, as it would delete those that await an upload.

**Cost.** A program that reads `image_import_methods` from what `create_image` returns may see methods that are refused.

**Tests.** `test_a_refused_import_leaves_no_image` in `compatibility/clients/test_openstack_command.py`, and the last in `tests/images/test_unread_refusals.py`.
