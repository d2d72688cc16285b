import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import cache
from pathlib import Path
from typing import Any

import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet import desk as simulated_desk
from simulation.world import World
from skerry.lab import launch
from tests.lab.real_fleet import RealFleet
from tests.operations import last_release
from tests.operations.desk import Desk
from tests.operations.simulated import Office


@pytest.fixture
def make_desk(tmp_path: Path) -> Iterator[Callable[..., Desk]]:
    """Starts a lab of the test's own. Takes the fields of skerry.lab.settings.Settings."""
    with ExitStack() as stack:

        def make(**settings: Any) -> Desk:
            settings = {"sites": 3, "hosts": 3} | settings
            lab = launch.up(tmp_path / "lab", owner=os.getpid(), **settings)
            stack.callback(lab.down)
            return Desk(RealFleet(lab), stack)

        yield make


@pytest.fixture
def desk(make_desk: Callable[..., Desk]) -> Desk:
    return make_desk()


@pytest.fixture(scope="session")
def build_release(tmp_path_factory: pytest.TempPathFactory) -> Callable[[str], Path]:
    @cache
    def build(version: str) -> Path:
        return last_release.build(tmp_path_factory.mktemp("release"), last_release.COMMITS[version])

    return build


@pytest.fixture(scope="session")
def built_release(build_release: Callable[[str], Path]) -> Path:
    return build_release(last_release.VERSION)


@pytest.fixture
def make_old_desk(
    build_release: Callable[[str], Path], tmp_path: Path
) -> Iterator[Callable[..., last_release.OldDesk]]:
    """Starts a lab of an earlier `version`. Takes the options of `skerry lab up`."""
    with ExitStack() as stack:
        yield lambda version=last_release.VERSION, **settings: stack.enter_context(
            last_release.old_desk(build_release(version), tmp_path, **settings)
        )


@pytest.fixture
def make_office(world: World) -> Iterator[Callable[..., Office]]:
    """Starts a simulated fleet with its operator. Takes the fields of simulation.fleet.Layout."""
    with ExitStack() as stack:

        def make(**layout: int) -> Office:
            fleet = Fleet(world, Layout(**layout))
            desk = simulated_desk.Desk.opened(fleet, on_restore=lambda *_: None)
            return Office(fleet, stack.enter_context(desk))

        yield make


@pytest.fixture
def no_gate(monkeypatch):
    """As while a region has a node of 0.8.0: keepers confirm changes, and no deposit has them."""
    monkeypatch.setattr("skerry.directory.gate.group_uses", lambda *_: False)
