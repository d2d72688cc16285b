"""Skerry runs VMs across hundreds of edge sites as one cloud."""

from skerry.native import gather_arenas

# Before the imports, as code is most of what a node touches.
gather_arenas()
