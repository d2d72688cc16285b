# A host whose disk was full forgets its site's new nodes

**Found by** a model, testing the operator's tools.

**How it shows.** A host cannot write while its site is re-addressed. It looks well, but is down after its agent's next restart, though it has had room again.

**Cause,** from reading the code. `node/care/caretaker.py` changes the map in memory before it saves it. The agent then polls with the new version, so a failed save is never repeated.

**Fix.** The caretaker of a node or an agent keeps what it could not save, and tries again every second.

**Cost.** It refuses an order to restart while it cannot save its map.

**Test.** `test_a_host_saves_its_sites_new_map_once_its_disk_has_room` in `tests/operations/test_voters.py`. It adds a node in place of moving three, and checks that the map is saved.
