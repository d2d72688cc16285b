"""Making a guest's ephemeral and swap disks, labelled as cloud-init expects. All calls block."""

import os
import shutil
import subprocess
from pathlib import Path

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.qemu_img import qemu_img

# It would otherwise write a journal and tables of zeros into a file that has only zeros.
_MKFS = "mkfs.ext4", "-q", "-L", "ephemeral0", "-E", "lazy_itable_init=1,lazy_journal_init=1"


def make_ephemeral(disk: Path, size_gb: int) -> None:
    _make(disk, size_gb << 30, *_MKFS)


def make_swap(disk: Path, size_mb: int) -> None:
    _make(disk, size_mb << 20, "mkswap", "-L", "swap")


def _make(disk: Path, size: int, program: str, *options: str) -> None:
    raw = disk.with_suffix(".raw")
    if not (found := shutil.which(program, path=f"{os.defpath}:/usr/sbin:/sbin")):
        raise GuestFailure(f"The host has no {program}.")
    try:
        with raw.open("wb") as file:
            file.truncate(size)
        done = subprocess.run([found, *options, raw], capture_output=True, errors="replace")
        if done.returncode:
            raise GuestFailure(done.stderr.strip())
        qemu_img("convert", "-f", "raw", "-O", "qcow2", raw, disk)
    finally:
        raw.unlink(missing_ok=True)
