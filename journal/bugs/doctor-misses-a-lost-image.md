# The doctor says nothing of an image whose keepers have lost it

**Found by** a model, testing the operator's tools.

**How it showed.** Every node of both keepers came back without its image files. The image stayed `active`, its downloads got 503, and `skerry doctor` found no problem.

**Cause.** Only a gauge counted the files that a node lacked, and it also counts those that are being copied.

**Fix.** `images/keeper.py` remembers which copies have failed for 10 s with no headway, and why. A node's report has their number, and only then does the doctor ask for their names (`monitoring/image_copies.py`). That also shows a keeper with no room.

**Test.** `test_the_doctor_names_an_image_that_its_keepers_cannot_copy` in `tests/images/test_copies.py`.
