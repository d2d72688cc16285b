"""Servers: launches, their life cycle, and the hosts that they run on."""

from skerry.compute.service import Compute

__all__ = ["Compute"]
