"""A group's log, kept outside its nodes by holders that cannot read it.

docs/internals/archives.md has the rules. Nothing here knows how a piece travels or who a holder is.
"""
