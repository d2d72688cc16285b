"""Running qemu-img. Its calls block."""

import subprocess
from pathlib import Path

from skerry.agent.driver import GuestFailure

TIMEOUT_S = 300


def qemu_img(*arguments: str | Path) -> str:
    return run_qemu_img(*arguments, passes=(0,)).stdout


def run_qemu_img(
    *arguments: str | Path, passes: tuple[int, ...], under: tuple[str, ...] = ()
) -> subprocess.CompletedProcess[str]:
    command = [*under, "qemu-img", *arguments]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    except subprocess.TimeoutExpired:
        raise GuestFailure(f"qemu-img {arguments[0]} did not end.") from None
    if done.returncode not in passes:
        raise GuestFailure(done.stderr.strip())
    return done
