# A refused import leaves a queued image

**Open.** A model found it, testing the clients.

**How it shows.** `openstack image create --import` fails, as Skerry has no import, and leaves its image `queued`.

**Cause.** openstacksdk's `_upload_image_put` creates the image, and only then looks for the method in the reply's `OpenStack-image-import-methods`. That refusal comes before the `try` that deletes the image.
Skerry gets the same `POST` as for any new image, and nothing more.

**Not built.** Naming `glance-direct` in that header would get the client into its `try`, but would tell every client of a method that does not work. Deleting idle `queued` images would delete those that await an upload.

It has no test, as the fault is on the client's side.
