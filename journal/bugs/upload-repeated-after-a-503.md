# An upload that got 503 becomes active without its data

A model found it with stock clients on real processes.

Ansible's `image` uploaded a file and reported success. The image was active with no data. That happened after a cut of 8 s as the upload began, and after the site's other two
nodes were restarted in turn during it. With a file of 100 MiB, the cut left an active image of 33 MiB. `openstack image create` from a pipe did the same after those restarts. All settings were the defaults. With no fault, Ansible's image was whole.

**Cause.** openstacksdk repeats every 503 of the image API up to five times, and does not rewind the body. Version 4.13.0, which Ansible needs, states no size even for a file,
so [the check of sizes](upload-shorter-than-stated.md) does not apply. `_take_data` in `api/image/data.py` takes the repeat for a whole file, and an empty one for a mere name.
[Another bug](piped-upload-resumes-with-its-tail.md) has the same end, but needs a pipe, and an ended token or a setting.

**Fix.** That other bug's fix covers it: the client gets a 303 that it cannot follow, and fails. The cost is that a passing 503 fails the upload.

**Test.** The first in `tests/images/test_unread_refusals.py`.
