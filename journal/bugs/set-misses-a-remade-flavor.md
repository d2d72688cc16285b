# A set is whole with a flavor's former size

Found by a model, testing server sets and Ansible on real processes.

`compute_flavor` took a flavor from 1 to 4 vCPUs, which deletes it and makes it again with its id. The tenant sent the template again, with one more server.
The set then had servers of 1, 1 and 4 vCPUs, and read as whole with all three up to date. With a new id, it rolled.

**Cause.** `is_altered` in `compute/sets/members.py`, and the template's digest, know a flavor only by its id.

**Fix.** A member whose sizes differ from its flavor's present ones is not up to date, and its site's reason says why. It is kept, as an admin's edit of a flavor must not erase a tenant's disks.

**Test.** `tests/compute/sets/test_remade_flavor.py`.
