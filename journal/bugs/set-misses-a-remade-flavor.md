# A set is whole with a flavor's former size

Open. Found by a model, testing server sets and Ansible on real processes.

`compute_flavor` took a flavor from 1 to 4 vCPUs, which deletes it and makes it again with its id. The tenant sent the template again, with one more server.
The set then had servers of 1, 1 and 4 vCPUs, and read as whole with all three up to date. With a new id, it rolled.

**Cause.** `is_altered` in `compute/sets/members.py`, and the template's digest, know a flavor only by its id.

**Test.** `tests/compute/sets/test_remade_flavor.py` is expected to fail.
