"""Dedicated CPUs, NUMA nodes, huge pages and PCI functions.

Unlike an address, these belong to one host. So they are part of the server's claim there, and
`claims.py` takes and frees them with its room. Each end of a move has its own
(journal/design/pins.md).
"""
