# An upload became active with only a part of its file

**Fixed.** An upload gets 400 if its body has another size than `X-OpenStack-Image-Size` states (`api/image/data.py`).

A model, testing stock clients on real processes, reset the connection of `openstack image create --file` once. The client repeated the request with what it had not yet read,
and exited with 0. The image was active with 26 MB of a 40 MB file. After a 401 the repeat was empty, and the image became a mere name.

**Cause.** Each repeat is a well-formed chunked request. Only that header shows that it is short, and Skerry ignored it.

A `Content-Length` is compared before anything is stored, and a chunked body before its file is sealed. An empty body that states no size still makes a name, and still gets 204 for an image with a location:
`openstack image create` sends one whenever it has no terminal.

**Cost.** None.

**Test.** `test_an_upload_of_another_size_than_it_states_stores_nothing` in `tests/images/test_uploads.py`.
