"""An index node: what it collects, what it keeps on its disk, and how it answers."""
