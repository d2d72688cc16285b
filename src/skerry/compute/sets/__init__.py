"""Server sets: each site keeps its own count of a template (journal/design/server-sets.md).

The directory carries the wish. At a site, `planning.py` says what comes next, `changes.py` does it
in one transaction, and `keeper.py` decides when. No site waits for another, or tells one anything.
"""
