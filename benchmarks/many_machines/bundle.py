"""A new lab in one small file, from which each machine takes only what it runs."""

import tarfile
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import zstandard

from benchmarks.many_machines.placement import place_by_load
from skerry.lab import launch
from skerry.lab.folder import Folder
from skerry.lab.plan import Plan
from skerry.node.private_files import make_private_directory, write_private
from skerry.runtime.errors import Conflict

# Enrolment syncs each file, which costs nothing there.
MEMORY = Path("/dev/shm")


def make(bundle: Path, tell: Callable[[str], None], **options: Any) -> Plan:
    with tempfile.TemporaryDirectory(dir=MEMORY) as scratch:
        folder = Folder(Path(scratch))
        plan = launch.create(folder.path, tell, place_by_load, **options)
        write_private(bundle, b"")
        with zstandard.open(bundle, "wb") as stream, tarfile.open(fileobj=stream, mode="w|") as tar:
            # The plan comes first, as it says who needs the rest.
            for path in sorted(folder.path.iterdir(), key=lambda path: path != folder.plan):
                tar.add(path, path.name)
    return plan


def unpack(bundle: Path, folder: Folder, machine: int) -> Plan:
    if any(make_private_directory(folder.path).iterdir()):
        raise Conflict(f"{folder.path} is not empty. Each run needs a new --dir.")
    with zstandard.open(bundle, "rb") as stream, tarfile.open(fileobj=stream, mode="r|") as tar:
        tar.extraction_filter = getattr(tarfile, "tar_filter", None)  # From Python 3.11.4.
        tar.extract(tar.next(), folder.path)
        plan = msgspec.json.decode(folder.plan.read_bytes(), type=Plan)
        for member in tar:
            top, *below = member.name.split("/")
            owner = (
                plan.machine_of.get("/".join(below[:2])) if top == folder.machines.name else None
            )
            if owner in (None, machine) and member.name != folder.plan.name:
                tar.extract(member, folder.path)
    return plan
