# A host's cache refused an image that could be had

**Fixed** in `agent/libvirt/images.py` and `neighbours.py`. A model suspected both cases from the code, and unit tests showed them.

| Case | Cause | Fix |
|---|---|---|
| One tenant's deleted image failed another's launch from an image with the same bytes. | Those who wait for a file share the failures of its location, which was empty for every upload and every move. | A failure belongs to the upload's file, or to the sending host. |
| A guest could not move once its host's cache had lost its image. | The sender read only the cache's link. | It falls back to the moving guest's own link. |

A move still fails if the sender's only copy is damaged. The guest's next start fetches the image again, and it can then move.

**Cost.** None.

**Tests.** `test_one_uploads_failure_is_not_that_of_another_with_the_same_bytes` in `tests/agent/test_images.py`, and
`test_a_moving_guests_image_is_sent_though_the_cache_has_lost_it` in `tests/agent/test_neighbours.py`.
