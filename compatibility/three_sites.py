"""A throwaway three-site lab, driven only through the `skerry` command and its published files."""

import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import openstack
import yaml

SITES = ("site-001", "site-002", "site-003")
# Larger than the default quota, so that Tempest's over-quota flavors do not fail for lack of room.
HOST = "8192,33554432,100000"


@dataclass(frozen=True)
class Lab:
    directory: Path

    def command(self, *arguments: str) -> None:
        skerry = os.environ["SKERRY"]
        subprocess.run([skerry, "lab", *arguments, "--dir", str(self.directory)], check=True)

    def api(self, site: str) -> str:
        cluster = json.loads((self.directory / "cluster.json").read_text())
        return next(each["api"][0] for each in cluster["sites"] if each["name"] == site)

    def cloud(self, name: str, site: str) -> dict[str, Any]:
        """A cloud of the lab's clouds.yaml, entered through that site."""
        cloud = yaml.safe_load((self.directory / "clouds.yaml").read_text())["clouds"][name]
        cloud["auth"]["auth_url"] = self.api(site) + "/identity/v3"
        return cloud

    def connect(self, name: str, site: str) -> openstack.connection.Connection:
        return openstack.connect(
            load_yaml_config=False, load_envvars=False, **self.cloud(name, site)
        )

    @contextmanager
    def cut(self, site: str) -> Iterator[None]:
        self.command("cut", site)
        try:
            yield
        finally:
            self.command("heal")


@contextmanager
def running() -> Iterator[Lab]:
    with tempfile.TemporaryDirectory(prefix="skerry-") as scratch:
        lab = Lab(Path(scratch) / "lab")
        try:
            lab.command("up", "--sites", str(len(SITES)), "--hosts", "2", "--host-size", HOST)
            yield lab
        finally:
            lab.command("down")
