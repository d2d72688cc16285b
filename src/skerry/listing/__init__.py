"""Listings that span sites, each with a true upper bound on its age."""

from skerry.listing.query import (
    BOUND_MS,
    MAX_PAGE_ROWS,
    Freshness,
    Listed,
    ListQuery,
    Page,
    Rendered,
    Showing,
    SiteSummary,
    SortKey,
)
from skerry.listing.region import RegionListing
from skerry.listing.site import SiteListing

__all__ = [
    "BOUND_MS",
    "MAX_PAGE_ROWS",
    "Freshness",
    "ListQuery",
    "Listed",
    "Page",
    "RegionListing",
    "Rendered",
    "Showing",
    "SiteListing",
    "SiteSummary",
    "SortKey",
]
