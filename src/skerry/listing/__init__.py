"""The index of every site's servers, behind the mapper's queries across the fleet."""

from skerry.listing.endpoint.site import SiteListing
from skerry.listing.indexing.region import RegionListing
from skerry.listing.indexing.tenant_file import TenantFile
from skerry.listing.query import BOUND_MS, ListQuery, Showing, SiteSummary

__all__ = [
    "BOUND_MS",
    "ListQuery",
    "RegionListing",
    "Showing",
    "SiteListing",
    "SiteSummary",
    "TenantFile",
]
