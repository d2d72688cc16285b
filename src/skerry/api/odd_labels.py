"""Stock clients put a tag or a metadata key into the path as it is, so `c#` arrives as `c`."""

import re
from collections.abc import Iterable
from urllib.parse import quote

from skerry.api.messages import Request
from skerry.models.labels import as_sent
from skerry.runtime.errors import Invalid

_ESCAPES_NOTHING = re.compile("openstacksdk/|gophercloud/|python-(nova|glance)client")


def may_be_mistaken(request: Request) -> bool:
    return bool(_ESCAPES_NOTHING.search(request.headers.get("user-agent", "")))


def require_unmistakable(request: Request, sent: str, labels: Iterable[str]) -> None:
    """Before `sent` is removed from those labels."""
    for held in labels if may_be_mistaken(request) else ():
        if held != sent and sent in as_sent(held):
            raise Invalid(
                f"This client sends {held!r} as {sent!r}, so it is not known which to remove. "
                f"Nothing was done. Give {held!r} as {quote(held, safe='')!r}, or replace them all."
            )


def require_whole_path(request: Request) -> None:
    """For a DELETE whose path ends with a slash, which such a client never means to send.

    Its removal of the tag `#x` names all the tags, and that of `..` names their owner.
    """
    if may_be_mistaken(request):
        raise Invalid(
            "This path ends with a slash, so the client may have dropped a tag or key such as "
            "'#x' or '..' from it. Nothing was done. To remove such a one, replace them all."
        )
