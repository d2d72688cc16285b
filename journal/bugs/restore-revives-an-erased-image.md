# A region's restore revives an image whose data is erased

Found by a model, running new seeds of the simulator's `fleet` scenario. Seed 920168 shows it on `2c6bf81f`. It was not tried on real processes.

**How it shows.** An image is deleted with 204. Its region is then restored from an earlier backup, with every site given up. The image is back, its downloads get 503, and `skerry doctor` reports `image_copy` at both keepers.

**Cause.** Giving up the sites lets the restore undo confirmed changes, and the keepers had already erased the data. The doctor's finding is true, and the audit requires that there be none. We left the audit as it is.

**Fix.** The directory is now [deposited](../design/directory-at-the-trustees.md), and a sealed copy needs nobody's trust. So a restore takes it from any trustee that answers, even one that was given up.
If the trustees' copies are lost too, the image still comes back, and must be deleted again. Keepers could remember what they erased, which was not tried.

**Test.** `tests/images/test_revived_images.py`.
