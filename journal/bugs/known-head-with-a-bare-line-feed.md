# A request with a bare line feed was read in two ways

**Found by** a property test, with the oldest supported `httptools`.

**How it showed.** A head with a bare LF after a header got an answer and then a 400 the first time. The second time it got only the answer.

**Cause.** That parser ends the head at the bare LF. The reader remembered everything up to the first empty CRLF line as one known head.

**Fix.** A head is remembered only if every line ends with CRLF.

**Cost.** None.

**Test.** The example of `test_known_header_lines_give_just_what_the_parser_would`, in `tests/api/test_server.py`. It shows the bug only under `.ci/versions oldest`.
