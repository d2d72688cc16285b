from collections.abc import Callable

import pytest

from simulation.fleet import Fleet
from tests.compute.sites import Site


@pytest.fixture
def make_site(make_fleet: Callable[..., Fleet]) -> Callable[..., Site]:
    """The first site of a fleet that has only that one, unless `sites` says otherwise."""
    return lambda **layout: Site(make_fleet(**{"sites": 1, **layout}))


@pytest.fixture
def site(make_site: Callable[..., Site]) -> Site:
    """Two hosts of 16 cores."""
    return make_site()
