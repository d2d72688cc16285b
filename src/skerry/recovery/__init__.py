"""The one way in which a group that has gone back in time learns what it forgot.

A restore, or a loss that was accepted or shown, begins an epoch. For each resource the group asks
every holder for its share, and stores whom it still awaits. Until nobody is awaited, it refuses to
decide anything about that resource. A resource supplies only who must answer, how to collect a
share, and how to merge it.

Any site may hold what a region gave out, and one is always cut. So a region has a few sites store
that beforehand (`deposits/`), and asks every site only if their copies are lost.
"""

from skerry.recovery.asking import recover
from skerry.recovery.deposits.service import Deposits
from skerry.recovery.deposits.taking_back import DEPOSITS, Found, Taking
from skerry.recovery.deposits.trustee import serve_as_trustee
from skerry.recovery.resources import Resource, Wait, awaited

__all__ = [
    "DEPOSITS",
    "Deposits",
    "Found",
    "Resource",
    "Taking",
    "Wait",
    "awaited",
    "recover",
    "serve_as_trustee",
]
