"""Before anything that a region gives out counts, some of a few sites store it: its trustees.

So a region that has gone back takes its ledgers, key claims and pins from them, and need not hear
from every site that it may have given something to. `journal/design/deposits.md` has the reasons.
"""
