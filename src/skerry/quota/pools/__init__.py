"""A project whose centre is busy with many sites keeps its spare rights in pools.

Each region's *depot* holds a pool, and the region's other sites are its *customers*. A customer
keeps a small stock and deals with its depot, which speaks for its waiting launches and reads its
use for a census. So the centre hears only depots. Rights move by the same payments as ever.
See journal/design/quota-pools.md.
"""
