from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import TYPE_CHECKING

import pytest

from simulation.world import World

if TYPE_CHECKING:
    from simulation.fleet import Fleet

STARTS_A_FLEET = {"make_fleet", "make_office"}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Keeps `make test` short: of a file's tests that start a fleet, it runs only the first."""
    sampled = set()
    for item in items:
        if STARTS_A_FLEET.isdisjoint(item.fixturenames) or item.get_closest_marker("slow"):
            continue
        if item.path in sampled:
            item.add_marker("fleets")
        sampled.add(item.path)


@pytest.fixture
def world() -> Iterator[World]:
    """An empty simulated world."""
    with World(seed=1) as world:
        yield world


@pytest.fixture
def make_fleet() -> Iterator[Callable[..., "Fleet"]]:
    """Starts simulated fleets. Takes a seed and the fields of simulation.fleet.Layout."""
    # Imported late, so that the tests of a lower layer do not depend on the layers above it.
    from simulation.fleet import Fleet, Layout

    with ExitStack() as worlds:

        def make(seed: int = 1, **layout: int) -> Fleet:
            return Fleet(worlds.enter_context(World(seed)), Layout(**layout)).start()

        yield make


@pytest.fixture
def fleet(make_fleet: Callable[..., "Fleet"]) -> "Fleet":
    """Three sites of three replicas and two 16-core hosts each, in one region."""
    return make_fleet()


@pytest.fixture
def no_archives(monkeypatch):
    """Hosts keep no archive, so a site that goes back has only their guests to go by."""
    monkeypatch.setattr("skerry.agent.archive.ArchiveFiles", lambda *_: None)
