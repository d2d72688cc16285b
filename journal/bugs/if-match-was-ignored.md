# The network API ignored If-Match

Found by a model, testing the clients. A `PUT` with `If-Match: revision_number=999` got 200 and made its change.

**Cause.** Nothing read the header.

**Fix.** Every change of the network API refuses a condition with 400. Skerry shows no `revision_number`, and does not list the extension
`revision-if-match`. A Neutron without that extension answers the same (`ensure_if_match_supported`).

**Cost.** A client that sends the header must stop.

**Test.** `test_a_change_with_a_condition_is_refused` in `tests/api/network/test_spellings.py`.
