# A snapshot shows the properties of an image that has become private

**Found by** a model, testing on real processes.

**How it showed.** An admin makes a public image private, and then adds a property. A tenant's snapshot of a server from that image shows the property, while the image itself gets 404.

**Cause.** `create` in `api/compute/snapshots.py` reads the base image as it is now, and does not check who may see it.

**Fix.** When a guest is built or rebuilt, its site stores its image's properties (`compute/servers/image_properties.py`), and a snapshot takes those. So it also has them after the image is deleted.
A server with none stored falls back on the image as it is, if the caller may see that.

A field of the server was rejected: an image can have 64 KB of properties, which a small request would then have copied into each of a thousand servers.

**Cost.** Each boot's report reads its image's record, and writes one small record if that has properties. A snapshot makes one more read, beside its first.

**Tests.** `tests/images/test_snapshot_surprises.py`.
