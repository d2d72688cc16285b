"""A Unix socket's path may have only 107 bytes, and its directory may lie anywhere."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def short_path(socket: Path) -> Iterator[str]:
    directory = os.open(socket.parent, os.O_PATH)
    try:
        yield f"/proc/self/fd/{directory}/{socket.name}"
    finally:
        os.close(directory)
