"""Waiting out the passing faults of an image's server. Another host would only meet them too."""

import asyncio
import socket
import ssl
from collections.abc import Awaitable, Callable
from urllib.error import HTTPError, URLError

from skerry.runtime import Runtime
from skerry.runtime.backoff import Backoff

# For a server that says that it is busy.
BUSY_S = 60.0
# For one that cannot be reached. It is shorter, as every try of a cut site ends so.
UNREACHABLE_S = 10.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.25, 4.0
_BUSY = (408, 429, 500, 502, 503, 504)


async def patiently(runtime: Runtime, attempt: Callable[[], Awaitable[None]]) -> None:
    clock, backoff = runtime.clock, Backoff(runtime.random, FIRST_PAUSE_S, LONGEST_PAUSE_S)
    failing_since = clock.monotonic()
    while True:
        began = clock.monotonic()
        try:
            return await attempt()
        except OSError as error:
            now, asked_s = clock.monotonic(), _retry_after_s(error)
            if now - began > BUSY_S:
                failing_since = now  # Only a download that gets further lasts so long.
            if now + asked_s >= failing_since + _patience_s(error):
                raise
        await asyncio.gather(asyncio.sleep(asked_s), backoff.pause())


def _patience_s(error: OSError) -> float:
    if isinstance(error, HTTPError):
        return BUSY_S if error.code in _BUSY else 0.0
    if isinstance(error, URLError):
        cause = error.reason
        is_unnamed = isinstance(cause, socket.gaierror) and cause.errno != socket.EAI_AGAIN
        may_pass = isinstance(cause, OSError) and not isinstance(cause, ssl.CertificateError)
        return UNREACHABLE_S if may_pass and not is_unnamed else 0.0
    return UNREACHABLE_S if isinstance(error, ConnectionResetError) else 0.0


def _retry_after_s(error: OSError) -> float:
    """A date there is ignored, as this host's clock may be wrong."""
    text = error.headers.get("Retry-After", "") if isinstance(error, HTTPError) else ""
    return float(text) if text.strip().isdecimal() else 0.0
