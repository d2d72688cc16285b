"""The largest values that the API accepts."""

from skerry.api.compute.fields import MAX_TEXT_CHARS
from skerry.compute.limits import MAX_METADATA_ITEMS

# Lengths are counted in characters, and this one takes four bytes.
WIDEST = "\N{DESERT ISLAND}"


def largest_labels(prefix: str, character: str = WIDEST) -> dict[str, str]:
    """A server's metadata, a flavor's extra specs or an image's properties."""
    keys = (f"{prefix}{n}".ljust(MAX_TEXT_CHARS, "_") for n in range(MAX_METADATA_ITEMS))
    return dict.fromkeys(keys, character * MAX_TEXT_CHARS)
