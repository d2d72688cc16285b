"""Swaps the forwarding policy in every process of a lab that compare.py starts."""

import math
import os

from skerry.net import detours

policy = os.environ["FORWARDING_POLICY"]
if policy == "direct":
    detours.Detours.hub_for = lambda self, member, avoid: None
if policy in ("region", "busy"):
    detours.SMALL_FLEET_SITES = detours.MAX_SITE_LINKS = 0
if policy == "region":
    detours.BUSY_CALLS = math.inf
