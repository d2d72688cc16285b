# A deleted flavor still read 200

**Found by** a model, testing with stock clients. Another, testing the first fix, found that it stopped OpenTofu.

**How it showed.** After a flavor with the id `small` was deleted and another was named `small`, clients showed the dead one, could
not launch by that name, and "deleted" the live one without effect.

**Cause.** A deleted flavor's record is kept for markers, and the routes that show a flavor served it.

**Fix.** They answer 404, with one exception. Below microversion 2.47 a server names its flavor only by id, so there a project
that still has such a server is shown the flavor. The CLI, the SDK and Ansible ask at a later microversion, and see it gone.

**What would not do.**

- 404 for everybody. OpenTofu reads each instance's flavor at every refresh, so `plan`, `apply` and `destroy` all failed.
- 404 only for an id that is a live flavor's name, or only for admins. The first stops OpenTofu in the very case above, and the
  second stops an admin's own instances.

**Cost.** Such a read costs one listing, and gets 503 where that would. A project that still has a server of the flavor cannot tell
below 2.47 that it was deleted, except from the list: its OpenTofu does not make the flavor again until the server is gone or resized.

**Test.** `tests/api/test_stock_client_traps.py` and `compatibility/clients/test_opentofu.py`.
