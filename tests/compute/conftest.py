from collections.abc import Callable

import pytest

from simulation.fleet import Fleet
from skerry.agent.keepsakes import Keepsakes
from tests.compute.sites import Site


@pytest.fixture
def make_site(make_fleet: Callable[..., Fleet]) -> Callable[..., Site]:
    """The first site of a fleet that has only that one, unless `sites` says otherwise."""
    return lambda **layout: Site(make_fleet(**{"sites": 1, **layout}))


@pytest.fixture
def site(make_site: Callable[..., Site]) -> Site:
    """Two hosts of 16 cores."""
    return make_site()


@pytest.fixture
def no_keepsakes(monkeypatch: pytest.MonkeyPatch) -> None:
    """Hosts keep no records of their servers, as under 0.6.0, so a restore has only the guests."""
    monkeypatch.setattr(Keepsakes, "keep", lambda *_: None)
