"""The names by which a server shows its networks and groups."""

import asyncio

import pytest

from skerry.networks.copier import Copier
from skerry.runtime.errors import Unavailable
from tests.networks.neutron import in_groups, on

FAR = "site-004"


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


def test_a_rename_waits_for_no_silent_site(fleet, neutron, network, shown):
    fleet.cut(FAR)
    began_at = fleet.world.now
    neutron.put("network", network, name="1").expect(200)
    assert fleet.world.now - began_at < 1


@pytest.mark.parametrize("query", ["", "?freshness=true"])
def test_a_cut_site_says_how_old_a_former_name_may_be(fleet, neutron, network, query):
    server_id = fleet.tenant.boot(1, FAR, **on(network))
    fleet.world.run_for(3)

    def read():
        reply = fleet.tenant.at(FAR).show(server_id + query).expect(200)
        assert reply.headers["skerry-age-ms"] == "0"
        return list(reply.server["addresses"]), reply.headers

    read()
    fleet.world.run_for(3)
    assert 0 < int(read()[1]["skerry-names-age-ms"]) < 3000
    fleet.cut(FAR)
    neutron.put("network", network, name="1").expect(200)
    renamed_at = fleet.world.now
    names, headers = read()
    assert (
        names == ["0"]
        and int(headers["skerry-names-age-ms"]) > (fleet.world.now - renamed_at) * 1000
    )
    fleet.world.run_for(6)
    assert read()[1]["skerry-unavailable-regions"] == fleet.regions[0]
    for path in (f"{server_id}/ips", "detail?freshness=true"):
        headers = fleet.tenant.at(FAR).get(f"/compute/v2.1/servers/{path}").expect(200).headers
        assert headers["skerry-unavailable-regions"] == fleet.regions[0]
    fleet.heal()
    fleet.world.run_for(10)
    names, headers = read()
    assert names == ["1"] and "skerry-unavailable-regions" not in headers


def test_a_site_that_has_heard_of_a_rename_shows_it_without_the_plan(
    fleet, neutron, network, monkeypatch
):
    server_id = fleet.tenant.boot(1, FAR, **on(network))
    fleet.tenant.at(FAR).show(server_id).expect(200)
    with monkeypatch.context() as patch:
        patch.setattr(Copier, "_exchange_in_turn", refuse)
        neutron.put("network", network, name="1").expect(200)
        fleet.world.run_for(3)
        for site in fleet.sites:
            assert list(fleet.tenant.at(site).show(server_id).server["addresses"]) == ["1"]


async def refuse(*_):
    raise Unavailable("The region is silent.")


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
