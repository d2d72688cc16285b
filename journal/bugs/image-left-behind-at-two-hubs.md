# An image that only two hubs had could never be read

**Found by** seed 9501 of `hubs`. No release had it.

**How it showed.** An upload at a hub was confirmed while the large sites were cut or slow, so its second copy went to another hub. Every download then got 503, for good. The files were still on both hubs.

**Cause.** No hub is to be a keeper, so the image's record named two large sites from the start. Nothing said where the file was. With one large site among the two holders, the same image depended on that site alone until the other had copied it.

**Fix.** A hub that holds the file stays among its keepers. It leaves once it has seen the whole file at both of the others, and then removes its own.

**Tests.** `tests/hubs/test_images.py`.

Seed 9506 of the same run found that the doctor went on saying that a hub of two had resumed without its far voter, which it never asks. `test_with_a_server_long_dead_it_resumes_from_an_old_disk` now checks that.
