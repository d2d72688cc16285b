"""Gzip for the large answers to reads, if the client accepts it.

ISA-L makes a page a fifteenth of its size for about the CPU that sending the rest would take, and
the standard library takes nine times as long (journal/design/request-path.md).
"""

from functools import lru_cache

from isal import isal_zlib

from skerry.api.messages import Request, Response

# A smaller body fits in a few packets as it is.
SMALLEST_BYTES = 4 << 10
_LEVEL, _AS_GZIP = 1, 31


def compress(request: Request, response: Response) -> None:
    headers = response.headers
    # A tag names one sequence of bytes (RFC 9110, 8.8.3.3).
    if request.method in ("GET", "HEAD") and not (
        "ETag" in headers or "Content-Encoding" in headers
    ):
        varies = headers.get("Vary")
        headers["Vary"] = f"{varies}, Accept-Encoding" if varies else "Accept-Encoding"
        if is_accepted(request):
            headers["Content-Encoding"] = "gzip"
            response.body = isal_zlib.compress(response.body, _LEVEL, _AS_GZIP)


def is_accepted(request: Request) -> bool:
    return _accepts_gzip(request.headers.get("accept-encoding", "")[:256])


@lru_cache
def _accepts_gzip(codings: str) -> bool:
    """By RFC 9110, 12.5.3."""
    is_accepted = {}
    for entry in codings.lower().replace(" ", "").replace("\t", "").split(","):
        name, _, weight = entry.partition(";q=")
        is_accepted[name.removeprefix("x-")] = not weight or weight.strip("0.") != ""
    return is_accepted.get("gzip", is_accepted.get("*", False))
