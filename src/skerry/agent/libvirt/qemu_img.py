"""Running qemu-img, within limits, as every disk rests on a tenant's file."""

import asyncio
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from skerry.agent.driver import GuestFailure

# Each is far more than a sound file needs.
TIMEOUT_S = 300
MOST_OUTPUT = 1 << 20
QEMU_IMG = "prlimit", f"--data={1 << 30}", "qemu-img"


def _beginning(output: IO[str]) -> str:
    return output.read(MOST_OUTPUT)


def qemu_img(*arguments: str | Path) -> str:
    return run_qemu_img(*arguments, passes=(0,)).stdout


async def convert(*arguments: str | Path) -> None:
    """It may take long, so it has no limit, and ends if it is cancelled."""
    command = *QEMU_IMG, "convert", *arguments
    process = await asyncio.create_subprocess_exec(*command, stderr=asyncio.subprocess.PIPE)
    try:
        _, errors = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode:
        raise GuestFailure(f"Cannot copy the disk: {errors.decode(errors='replace').strip()}")


def run_qemu_img(
    *arguments: str | Path,
    passes: tuple[int, ...],
    under: tuple[str, ...] = (),
    digest: Callable[[IO[str]], str] = _beginning,
) -> subprocess.CompletedProcess[str]:
    """`digest` reads the output as it comes, and returns what is kept of it."""
    command, pipe = [*under, *QEMU_IMG, *arguments], subprocess.PIPE
    # It prints names from the file as they are, in any encoding.
    with (
        subprocess.Popen(command, stdout=pipe, stderr=pipe, errors="replace") as process,
        ThreadPoolExecutor(2) as readers,
    ):
        assert process.stdout and process.stderr
        output = readers.submit(_drain, process.stdout, digest)
        errors = readers.submit(_drain, process.stderr, _beginning)
        try:
            code = process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            raise GuestFailure(f"qemu-img {arguments[0]} did not end.") from None
    if code not in passes:
        raise GuestFailure(errors.result().strip() or f"qemu-img {arguments[0]} was stopped.")
    return subprocess.CompletedProcess(command, code, output.result(), errors.result())


def _drain(output: IO[str], digest: Callable[[IO[str]], str]) -> str:
    try:
        return digest(output)
    finally:
        while output.read(MOST_OUTPUT):
            pass
