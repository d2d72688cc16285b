"""The one way in which a group that has gone back in time learns what it forgot.

A restore, or a loss that was accepted or shown, begins an epoch. For each resource the group asks
every holder for its share, and stores whom it still awaits. Until nobody is awaited, it refuses to
decide anything about that resource. A resource supplies only who must answer, how to collect a
share, and how to merge it.
"""

from skerry.recovery.asking import recover
from skerry.recovery.resources import Resource, Wait, awaited

__all__ = ["Resource", "Wait", "awaited", "recover"]
