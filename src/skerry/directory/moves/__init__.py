"""Hash slots pass from region to region, with all that is homed in them.

The heir does the work (`heir.py`). It first sees to it that the old home decides nothing more that
counts: one that works closes the slots (`giving.py`), and a lost one is fenced (`fencing.py`).
`journal/design/moving-homes.md` has the reasons, and `verification/homes` checks the rules.
"""
