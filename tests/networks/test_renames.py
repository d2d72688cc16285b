"""The names by which a server shows its networks and groups."""

import asyncio

import pytest

from skerry.networks import service
from skerry.networks.copier import Copier
from tests.networks.neutron import in_groups, on

FAR = "site-004"
still_open = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/server-shows-a-former-name.md"
)


@pytest.fixture
def network(neutron):
    return neutron.network(name="0")


@pytest.fixture
def shown(fleet, network):
    """The name of that network, by a read of a server at another site."""
    server_id = fleet.tenant.boot(1, FAR, **on(network))
    fleet.world.run_for(5)

    def shown():
        reply = fleet.tenant.get(f"/compute/v2.1/servers/{server_id}").expect(200)
        (name,) = reply.json["server"]["addresses"]
        return int(name)

    return shown


def test_a_server_follows_one_rename_within_5_s(fleet, neutron, network, shown):
    neutron.put("network", network, name="1").expect(200)
    fleet.world.run_for(5)
    assert shown() == 1


def test_a_server_shows_a_rename_as_soon_as_that_is_answered(neutron, network, shown):
    for number in range(1, 6):
        neutron.put("network", network, name=str(number)).expect(200)
        assert shown() == number


@pytest.mark.parametrize("entry", ["site-001", FAR])
def test_so_it_does_for_a_group(fleet, neutron, monkeypatch, entry):
    async def begin_late(*arguments, attempt=Copier._try):
        await asyncio.sleep(1)
        return await attempt(*arguments)

    group = neutron.make("security_group", name="old")
    server_id = fleet.tenant.boot(1, FAR, **in_groups("old"))
    fleet.world.run_for(5)
    monkeypatch.setattr(Copier, "_try", begin_late)
    neutron.put("security_group", group, name="new").expect(200)
    server = fleet.tenant.at(entry).show(server_id).expect(200).json["server"]
    assert server["security_groups"] == [{"name": "new"}]


def test_a_rename_waits_for_no_site_until_an_upgrade_has_ended(
    fleet, neutron, network, shown, monkeypatch
):
    """A site of 0.7.0 cannot be asked, and so counts as silent."""
    monkeypatch.setattr(service, "fleet_uses", lambda *_: False)
    fleet.cut(FAR)
    began_at = fleet.world.now
    neutron.put("network", network, name="1").expect(200)
    assert fleet.world.now - began_at < 1


@still_open
def test_the_endpoint_that_took_a_rename_shows_it_on_a_server(fleet, neutron, network, shown):
    """Its site was silent, so the rename could not wait for it."""
    fleet.cut(FAR)
    neutron.put("network", network, name="1").expect(200)
    fleet.heal()
    assert shown() == 1


def test_a_server_follows_within_5_s_while_renames_go_on(fleet, neutron, network, shown):
    confirmed_at = {}
    for number in range(1, 60):
        neutron.put("network", network, name=str(number)).expect(200)
        confirmed_at[number] = fleet.world.now
    assert shown() >= max(n for n, at in confirmed_at.items() if at < fleet.world.now - 5)
