# A restore forgot where a rebuilt server's image is kept

**Fixed.** Found by a model, reading the code. It was shown in the simulator only.

A server that was rebuilt after the backup came back with its new image, but with the old image's `has_stored_image`. Placement and later builds read that field.
Adoption now takes it from the host's record, with the image.

Test: `test_a_rebuild_since_the_backup_brings_back_where_its_image_is_kept` in `tests/compute/test_adoption.py`.
