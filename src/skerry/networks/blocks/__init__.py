"""A network's addresses reach sites in disjoint blocks, which only their holders give back.

The region numbers each state of a site's blocks. A site gives some back by committing that it lacks
them, and the region takes them only if it still has the state from which they were removed. The
site takes any later state whole. So it never has an address that the region has for another.
"""
