import pytest

from simulation.fleet.volumes import Cinder
from tests.compute.sites import Site


@pytest.fixture
def fleet(make_fleet):
    """site-004 holds no node of the region."""
    return make_fleet(sites=4, hosts=3)


@pytest.fixture
def cinder(fleet):
    return Cinder(fleet.tenant)


@pytest.fixture
def site(fleet):
    return Site(fleet, "site-004")
