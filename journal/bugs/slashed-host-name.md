# A host named SITE/x could act for every host of its site

Found by a model, following a lead from reading, on real processes.

**Cause.** An inventory allowed one slash in any machine's name, for the sake of nodes. A site took every agent whose name
began with `SITE/` for a lab's, which runs all of a site's hosts.

**Fix.** A host's name is checked whole. A site gives the wider right only to the names that a lab uses, so a host that was
already enrolled with a slash speaks for itself alone, unless it was named `SITE/agent` or `SITE/agent-N`.

**Cost.** An inventory that still has such a row is refused until the row is taken out.

**Test.** `tests/compute/test_host_names.py`.
