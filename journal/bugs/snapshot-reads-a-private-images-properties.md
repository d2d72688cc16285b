# A snapshot shows the properties of an image that has become private

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** An admin makes a public image private, and then adds a property. A tenant's snapshot of a server from that image shows the property, while the image itself gets 404.

**Cause,** by reading. `create` in `api/compute/snapshots.py` reads the base image as it is now, and does not check who may see it.

**Test.** `test_a_snapshot_shows_nothing_that_was_set_after_its_image_became_private` in `tests/images/test_open_snapshots.py` is expected to fail.
