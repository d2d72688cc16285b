"""Skerry runs VMs across hundreds of edge sites as one cloud."""
