# A host whose disk was full forgets its site's new nodes

**Open.** No fix has been tried yet.

**Found by** a model, testing the operator's tools.

**How it shows.** A host cannot write while its site is re-addressed. It looks well, but is down after its agent's next restart, though it has had room again.

**Cause,** from reading the code. `node/care/caretaker.py` changes the map in memory before it saves it. The agent then polls with the new version, so a failed save is never repeated.

**Test.** `test_a_host_saves_its_sites_new_map_once_its_disk_has_room` in `tests/operations/test_open_members.py` is expected to fail. It adds a node in place of moving three, and checks that the map is saved.
