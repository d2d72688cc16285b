"""The releases before this one, for tests that run their processes beside this checkout's."""

import compileall
import io
import os
import subprocess
import sys
import tarfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import skerry
from skerry.lab.control import Lab
from tests.lab.real_fleet import RealFleet
from tests.operations.desk import SKERRY, Desk

COMMITS = {"0.8.0": "723977d7"}
# The oldest that may run beside this one.
VERSION, COMMIT = min(COMMITS.items())
PRESENT = Path(skerry.__file__).parents[1]


def build(folder: Path, commit: str = COMMIT) -> Path:
    """Returns a directory for PYTHONPATH, with its C module and the record of its version."""
    export = ["git", "-C", Path(__file__).parents[2], "archive", commit, ":!tests"]
    with tarfile.open(fileobj=io.BytesIO(subprocess.check_output(export))) as archive:
        archive.extractall(folder / "source", filter="data")
    install = ["install", "--quiet", "--no-deps", "--target", folder / "built", folder / "source"]
    subprocess.run([sys.executable, "-m", "pip", *install], check=True)
    return folder / "built"


class OldDesk(Desk):
    """The lab's machines have the last release installed, and the operator has this checkout."""

    installed: Path

    def install_present(self) -> None:
        """Like installing another wheel: each process takes it up when it next starts."""
        # As pip does. A process that has to compile its code takes twice as long to start.
        compileall.compile_dir(PRESENT, quiet=1)
        self.installed.unlink()
        self.installed.symlink_to(PRESENT)

    def versions(self) -> dict[str, str]:
        return {row["name"]: row["version"] for row in self.run("rotate", "status")}


@contextmanager
def old_desk(built: Path, folder: Path, **settings: object) -> Iterator[OldDesk]:
    """Takes the options of `skerry lab up`."""
    (installed := folder / "installed").symlink_to(built)

    def lab(*words: str) -> None:
        command = [*SKERRY, "lab", *words, "--dir", folder / "lab"]
        subprocess.run(command, env=os.environ | {"PYTHONPATH": str(installed)}, check=True)

    with ExitStack() as stack:
        stack.callback(lab, "down")
        lab("up", *(f"--{name}={value}" for name, value in settings.items()))
        desk = OldDesk(RealFleet(Lab(folder / "lab")), stack)
        desk.installed = installed
        yield desk
