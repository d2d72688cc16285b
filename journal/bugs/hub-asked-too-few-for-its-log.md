# A hub of one went on without writes that its parent had

Found on real processes by a tester who had not written the code, before any release had hubs.

**How it showed.** In three ways, acknowledged launches gave 404 and deleted servers came back.

1. The hub rebooted on a disk from before a change of parent. It asked the parent that its old map named, and took that stale copy.
2. It rebooted on an old disk while only its keeper's node was down. It went on after 3 s, gave that node up after 15 s, and never compared with it.
3. It was given its former parent again after its disk was lost, and the restore took that parent's stale copy.

**Cause.** The far replica moves, and each check asked only where the hub's own disk or the present map said that it was.

**Fix.** The map lists a hub's former parents, and the log says which of them the far replica has left. A rebooted hub asks its region for that list, and waits for its keeper while that site's other nodes answer.
The log keeps each gap until every node has compared its copy. A restore hears every parent that may have a later copy. The model now has two nodes.

**Tests.** In `tests/hubs/test_one_server.py`, those of a change of parent, of an awaited keeper and of a former parent.
