"""Makes a node busy until it has started API workers."""

import asyncio
import ssl
from contextlib import suppress
from urllib.parse import urlsplit

from skerry.api.request_reader import MAX_PIPELINED

CONNECTIONS = 4
# Each is refused at once, so the crowd changes nothing and needs no token.
REFUSED_PATH = "/compute/v2.1/servers"


async def crowd(
    url: str, within_s: float, tls: ssl.SSLContext | None = None, path: str = REFUSED_PATH
) -> None:
    """Returns once the node has sent the crowd on to its workers, or after that long."""
    address = urlsplit(url)
    calls = f"GET {path} HTTP/1.1\r\nHost: crowd\r\n\r\n".encode() * MAX_PIPELINED

    async def press() -> None:
        with suppress(OSError):
            reader, writer = await asyncio.open_connection(address.hostname, address.port, ssl=tls)
            try:
                while True:
                    writer.write(calls)
                    answers = b""
                    while answers.count(b"HTTP/1.1 ") < MAX_PIPELINED:
                        if not (more := await reader.read(1 << 16)):
                            return
                        answers += more
            finally:
                writer.close()

    with suppress(TimeoutError):
        async with asyncio.timeout(within_s):
            await asyncio.gather(*(press() for _ in range(CONNECTIONS)))
