"""Escrow quota: a ledger mints rights, sites trade them, and a site spends only what it holds."""

from skerry.quota.region import RegionQuota
from skerry.quota.site import SiteQuota
from skerry.quota.usage import Holding, Limits

__all__ = ["Holding", "Limits", "RegionQuota", "SiteQuota"]
