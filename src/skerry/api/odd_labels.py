"""Stock clients put a tag or a metadata key into the path as it is, so `c#` arrives as `c`."""

import re
from collections.abc import Iterable
from urllib.parse import quote, unquote

from skerry.api.messages import Request
from skerry.runtime.errors import Invalid

_ESCAPES_NOTHING = re.compile("openstacksdk/|gophercloud/|python-(nova|glance)client")


def may_be_mistaken(request: Request) -> bool:
    return bool(_ESCAPES_NOTHING.search(request.headers.get("user-agent", "")))


def require_unmistakable(request: Request, sent: str, labels: Iterable[str]) -> None:
    """Before `sent` is removed from those labels."""
    for held in labels if may_be_mistaken(request) else ():
        if held != sent and unquote(re.split("[#?]", held)[0].rstrip("/")) == sent:
            raise Invalid(
                f"This client sends {held!r} as {sent!r}, so it is not known which to remove. "
                f"Nothing was done. Give {held!r} as {quote(held, safe='')!r}, or replace them all."
            )
