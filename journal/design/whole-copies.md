# Whole copies, made cheap

**Decision.** A fleet of any size has about 30 whole copies of the index, and [no fleet is split](split-index.md) any more. Nothing that a node does for a page, a poll or a round visits every site.

**Result.** By `verification.scale`, all index nodes together run 12 million lines a second at 1,000 sites, where they ran 33 million, and 19 million at 5,000, where they ran 87 million.
