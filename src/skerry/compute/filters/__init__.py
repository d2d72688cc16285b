"""What a site tells each host with a bridge to let through, to join and to route."""

from skerry.compute.filters.feed import FilterFeed
from skerry.compute.filters.protocol import FILTERS, FilterNews, FilterPoll

__all__ = ["FILTERS", "FilterFeed", "FilterNews", "FilterPoll"]
