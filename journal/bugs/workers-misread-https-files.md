# Workers could not read HTTPS files that their node had accepted

**Found by** a model, testing real processes with an operator's own certificate.

**How it showed.** The key file began with a byte-order mark, or the certificate's file also held an earlier key. The node served them until it was busy.
Its workers then went on with the old certificate, or answered plain HTTP on the HTTPS port.

**Cause.** The node loaded two files, and sent its workers their bytes joined. OpenSSL skips the mark only at a file's start, and takes the first key that it finds.
A worker that failed to load them carried on, and they were never sent again.

**Fix.** The files are read once, and the node and its workers load those same two pieces with one function. A worker that cannot load them exits.
A node gives no client to its workers while the files exceed the 128 KiB that a worker reads. Workers read no other file of their node's.

**Cost.** A node that serves HTTPS needs `/proc`, as its workers did.

**Test.** `test_workers_serve_https_with_the_certificate_that_their_node_has_loaded` in `tests/node/test_installed.py`.
