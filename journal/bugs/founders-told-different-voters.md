# A site's founders were told different voters

**Found by** a model, testing the operator's tools.

**How it showed.** One node of a new site enrolled, two more were added, and then the rest enrolled. Every check passed with
five voters. When the first node led, it acknowledged a launch on two replicas, and the crash of those two lost it.

**Cause.** Each founder got the group's members as of its own enrolment, and wrote them as entry 1 of term 1. Raft compares
terms and never contents. `group promote` found the added nodes to be voters already, so no later entry mended it.

**Fix.** The register keeps a group's founders from before its first change, and grants that list to each. For groups that
were founded by an earlier release, a leader's first entry now carries the members, so all replicas agree from the first
term that a node of this release leads. If that leader counted three, the other two show as not serving until they are
promoted. A warning in the doctor was the other choice, and would have left the danger in place until somebody read it.

**Cost.** About 100 bytes a term. A node that is added before its site is built must now be promoted, like any other.

**Tests.** `test_an_added_node_is_no_founder` in `tests/node/test_building_a_site.py`, and `tests/store/test_agreed_voters.py`.
