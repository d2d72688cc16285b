import pytest

from skerry.networks import lending
from skerry.recovery.deposits.trustee import deposited
from tests.compute.sites import Site
from tests.networks.neutron import Neutron


@pytest.fixture
def fleet(make_fleet):
    """site-004 holds no node of the region. Every site's books must balance at the end."""
    fleet = make_fleet(sites=4)
    yield fleet
    fleet.heal()
    fleet.world.run_for(10)
    assert [finding for site in fleet.sites for finding in Site(fleet, site).findings()] == []


@pytest.fixture
def neutron(fleet):
    return Neutron(fleet.tenant)


@pytest.fixture
def stranger(fleet):
    return Neutron(fleet.new_tenant("stranger"))


@pytest.fixture
def no_trustee_lends():
    """In so small a fleet every site is a trustee, and so has every plan even in a cut."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(lending, "deposited", lambda reader, _: deposited(reader, "none"))
        yield
