from collections.abc import Iterator

import pytest

from simulation.world import World


@pytest.fixture
def world() -> Iterator[World]:
    """An empty simulated world."""
    with World(seed=1) as world:
        yield world
