"""A coarse map of every site's idle rights, from which a short site chooses whom to ask.

It is advice in the memory of each site's leader. A wrong map costs time, and never a right.
"""
