import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from skerry.lab import launch
from tests.lab.real_fleet import RealFleet


def _start(labs: ExitStack, directory: Path, **settings: Any) -> RealFleet:
    settings = {"sites": 3, "hosts": 4} | settings
    lab = launch.up(directory, owner=os.getpid(), **settings)
    labs.callback(lab.down)
    return RealFleet(lab)


@pytest.fixture
def make_real_fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., RealFleet]]:
    """Starts labs of the test's own. Takes the fields of skerry.lab.settings.Settings."""
    with ExitStack() as labs:
        yield lambda **settings: _start(labs, tmp_path_factory.mktemp("lab"), **settings)


@pytest.fixture(scope="session")
def _shared_fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RealFleet]:
    with ExitStack() as labs:
        yield _start(labs, tmp_path_factory.mktemp("lab"))


@pytest.fixture
def real_fleet(_shared_fleet: RealFleet) -> Iterator[RealFleet]:
    """Three sites that tests share, so use a new tenant. Cuts, kills and pauses are undone."""
    yield _shared_fleet
    lab = _shared_fleet.lab
    were_cut = lab.cuts
    lab.heal()
    names = [process.name for process in lab.processes()]
    lab.start(*names)
    lab.resume(*names)
    _shared_fleet.wait_until_healthy()
    _shared_fleet.wait_until_rejoined(were_cut)
