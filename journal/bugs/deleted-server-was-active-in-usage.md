# Usage showed a deleted server as active

**Fixed.** Found by a model, testing hosts' faults on real processes.

A server was deleted while its host was down. Its hours stopped, but its line kept the state `active` and had no `ended_at`.

`compute/usage/at_site.py` took any line for open while its server had a record. A line now ends with its span, when the delete is accepted.

Test: `test_a_line_ends_when_its_delete_is_accepted` in `tests/compute/test_restored_usage.py`.
