# The index's rows are in a native table

**Decision.** An index node, and a site's mirror, keep their rows in a table in C. The streams, the digests and the polls' rules stay as they were, and there is still no numbered log.
