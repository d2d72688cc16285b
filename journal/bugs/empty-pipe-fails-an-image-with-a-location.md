# An empty pipe fails an image with a location

**Found by** a model, testing [the refusal of a pipe's tail](piped-upload-resumes-with-its-tail.md) on real processes. No release has it.

**How it showed.** `openstack image create --property skerry_location=...` got 409 if its standard input was an empty pipe, as it often is in a script.

**Cause.** The client uploads that input. The endpoint recorded the try before it knew that there was no data, and an image with a location refused that.

**Fix.** `api/image/data.py` records no try for such an image, as it takes no data anyway. It costs nothing.

**Test.** `test_an_image_with_a_location_takes_only_an_empty_pipe` in `tests/images/test_repeated_pipes.py`.
