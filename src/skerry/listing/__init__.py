"""The index of every site's servers, behind the mapper's queries across the fleet."""

from skerry.listing.query import BOUND_MS, ListQuery, Showing, SiteSummary
from skerry.listing.region import RegionListing
from skerry.listing.site import SiteListing
from skerry.listing.tenant_file import TenantFile

__all__ = [
    "BOUND_MS",
    "ListQuery",
    "RegionListing",
    "Showing",
    "SiteListing",
    "SiteSummary",
    "TenantFile",
]
