"""Filling a file from a source that may break off, and checking it against its SHA-256."""

import asyncio
import hashlib
import http.client
import os
import urllib.request
from collections.abc import AsyncGenerator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple
from urllib.error import HTTPError

from skerry.agent.stored_images import read_patiently
from skerry.models.images import ImageFile
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError

CHUNK_BYTES = 1 << 20
SILENCE_S = 30.0
# Whatever a source or a full disk may raise.
FAILURES = (OSError, http.client.HTTPException, ValueError, SkerryError)

# One thread, so that a cancelled download's last write lands before its successor's first.
_writer = ThreadPoolExecutor(1)
# A drain has many large disks summed at once, which must not take every other call's threads.
_summers = ThreadPoolExecutor(4)


class Chunk(NamedTuple):
    offset: int
    data: bytes
    # Of the whole file, or 0 if the source does not say.
    size: int


# Yields a file from that offset to its end. One that cannot resume starts from 0.
Source = Callable[[int], AsyncGenerator[Chunk, None]]


async def download(
    draft: Path,
    sha256: str,
    source: Source,
    admit: Callable[[Chunk], None] = lambda _: None,
) -> None:
    """Goes on from what `draft` holds, and tries again for as long as each try gets further.

    Afterwards it is whole and synced. `admit` sees each chunk first, and may refuse it.
    """
    write = partial(asyncio.get_running_loop().run_in_executor, _writer)
    furthest = 0
    while True:
        began_at = reached = await write(_size_of, draft)
        furthest = max(furthest, began_at)
        try:
            async with aclosing(source(began_at)) as chunks:
                async for chunk in chunks:
                    admit(chunk)
                    await write(_write, draft, chunk)
                    reached = chunk.offset + len(chunk.data)
        except FAILURES:
            if reached <= furthest:
                raise
            furthest = reached
            continue
        if (found := await checksum(draft)) == sha256:
            return
        draft.unlink()
        if began_at == 0:
            raise ValueError(f"its checksum is {found}, not {sha256}")


async def checksum(path: Path) -> str:
    """It also syncs the file."""

    def work() -> str:
        with path.open("rb") as file:
            os.fsync(file.fileno())
            return hashlib.file_digest(file, "sha256").hexdigest()

    return await asyncio.get_running_loop().run_in_executor(_summers, work)


def _size_of(draft: Path) -> int:
    draft.touch()
    return draft.stat().st_size


def _write(draft: Path, chunk: Chunk) -> None:
    with draft.open("r+b") as file:
        file.seek(chunk.offset)
        file.write(chunk.data)
        file.truncate()


async def from_site(rpc: Rpc, file: ImageFile, offset: int) -> AsyncGenerator[Chunk, None]:
    async for data in read_patiently(rpc, file, offset):
        yield Chunk(offset, data, file.size)
        offset += len(data)


async def from_web(
    location: str, source_host: str | None, offset: int
) -> AsyncGenerator[Chunk, None]:
    # A thread of its own, since a silent server holds it for a long time.
    thread = ThreadPoolExecutor(1)
    run = partial(asyncio.get_running_loop().run_in_executor, thread)
    headers = {"Range": f"bytes={offset}-"} if offset else {}
    request, reply = urllib.request.Request(location, headers=headers), None
    try:
        reply = await run(_web_only(source_host).open, request, None, SILENCE_S)
        offset *= reply.status == HTTPStatus.PARTIAL_CONTENT
        size = offset + reply.length if reply.length else 0
        while data := await run(reply.read1, CHUNK_BYTES):
            yield Chunk(offset, data, size)
            offset += len(data)
        if reply.length:
            raise ConnectionError(f"the connection ended {reply.length} bytes early")
    except HTTPError as error:
        error.close()
        if not (offset and error.code == HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE):
            raise
    finally:
        if reply is not None:
            thread.submit(reply.close)
        thread.shutdown(wait=False)


def _web_only(source_host: str | None) -> urllib.request.OpenerDirector:
    """The usual opener also reads files and FTP, and obeys proxies in the environment."""
    bound = {"source_address": (source_host, 0) if source_host else None}

    class Web(urllib.request.AbstractHTTPHandler):
        def http_open(self, request: urllib.request.Request) -> Any:
            is_secure = request.type == "https"
            kind = http.client.HTTPSConnection if is_secure else http.client.HTTPConnection
            return self.do_open(kind, request, **bound)

        https_open = http_open
        http_request = https_request = urllib.request.AbstractHTTPHandler.do_request_

    opener = urllib.request.OpenerDirector()
    for handler in (
        Web,
        urllib.request.HTTPRedirectHandler,
        urllib.request.HTTPErrorProcessor,
        urllib.request.HTTPDefaultErrorHandler,
        urllib.request.UnknownHandler,
    ):
        opener.add_handler(handler())
    return opener
