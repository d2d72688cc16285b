"""Where things are in a lab's directory."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path


class Folder:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.plan = self.path / "lab.json"
        self.cluster = self.path / "cluster.json"
        self.clouds = self.path / "clouds.yaml"
        self.fleet = self.path / "fleet"
        self.fleet_map = self.path / "fleet-map.json"
        self.seeded = self.path / "seeded"
        # Names the site that loads leave out, and cut while they run.
        self.spare_site = self.path / "spare-site"
        self.machines = self.path / "machines"
        self.images = self.path / "images"
        self.logs = self.path / "logs"
        self.run = self.path / "run"
        self.wan = self.run / "wan.json"
        self.supervisor = self.run / "supervisor.sock"

    def config(self, name: str) -> Path:
        return self.machines / name / "skerry.toml"

    def data_dir(self, name: str) -> Path:
        return self.machines / name / "data"

    def log(self, name: str) -> Path:
        return self.logs / f"{name.replace('/', '.')}.log"

    def relay_socket(self, name: str) -> Path:
        return self.run / f"{name}.sock"


@contextlib.contextmanager
def locked(directory: Path, *, wait: bool = True) -> Iterator[None]:
    """Raises BlockingIOError if another process holds the directory and `wait` is false."""
    handle = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(handle, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
        yield
    finally:
        os.close(handle)
