"""Ends a page by the bytes that are sent, as JSON can make a row six times its stored size."""

from collections.abc import Iterable, Iterator

from msgspec import Raw
from msgspec.json import encode

from skerry.listing.copies.search import MAX_PAGE_BYTES
from skerry.runtime.batches import until_full


def page_rows(rows: Iterable[object]) -> Iterator[Raw]:
    return until_full((Raw(encode(row)) for row in rows), len, MAX_PAGE_BYTES)
