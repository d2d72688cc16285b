"""An admin's token is good at one site only if that site could reach no region."""

import asyncio

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory.feed import FeedReader
from skerry.store import timing
from tests.api.identity.test_trusts import log_in, new_trust
from tests.directory.test_late_changes import V3, tenants_of


def test_a_login_outwaits_a_slow_election_in_the_only_region(make_fleet):
    fleet = make_fleet(sites=4, hosts=1)
    slowest = timing.REGION.election_s[1]
    for node in fleet.followers("region-01"):
        # As after heartbeats that came late.
        node.program.store.replica.raft._timer._timeout_s = slowest + 0.5
    fleet.world.run_for(1)
    fleet.leader("region-01").pause()
    admin = fleet.anonymous.at("site-004").login("admin", PASSWORD, "admin")
    admin.at("site-001").get(f"{COMPUTE}/flavors").expect(200)


@pytest.mark.parametrize("site", ["site-001", "site-004"], ids=["with a region's node", "without"])
def test_a_token_from_a_cut_gets_401_for_the_fleets_lists_once_it_has_healed(make_fleet, site):
    fleet = make_fleet(sites=4, hosts=1)
    server_id = fleet.tenant.boot(site=site)
    fleet.cut(site)
    admin = fleet.anonymous.at(site).login("admin", PASSWORD, "admin")
    lists = [
        f"{COMPUTE}/servers?all_tenants=1&freshness=true",
        f"{COMPUTE}/os-hypervisors?partial=true",
    ]
    assert [admin.get(path).status for path in lists] == [200, 200]

    fleet.heal()
    fleet.world.run_for(10)
    assert [admin.get(path).status for path in lists] == [401, 401]
    admin.get(f"{COMPUTE}/os-hypervisors").expect(401)
    admin.show(server_id).expect(200)


def test_a_region_catches_up_with_a_trustees_new_password(make_fleet, monkeypatch):
    fleet = make_fleet(sites=6, regions=3, replicas=1, hosts=1)
    (trustor,), (trustee,) = (tenants_of(fleet, home, 1) for home in ("region-01", "region-03"))
    role = f"{V3}/projects/{trustor.project_id}/users/{trustor.user_id}/roles/admin"
    fleet.admin.put(role).expect(204)
    name = trustor.get(f"{V3}/users/{trustor.user_id}").json["user"]["name"]
    trust_id = new_trust(fleet.anonymous.login(name, PASSWORD, name), trustee, "admin")

    async def pull(reader, *more, pull=FeedReader._pull):
        await (asyncio.sleep(60) if reader._homes.group == "region-01" else pull(reader, *more))

    def set_password(password):
        user = f"{V3}/users/{trustee.user_id}"
        fleet.admin.request("PATCH", user, {"user": {"password": password}}).expect(200)

    set_password("an old one")
    fleet.world.run_for(5)
    monkeypatch.setattr(FeedReader, "_pull", pull)
    monkeypatch.setattr("skerry.directory.marks.is_genuine", lambda *_: False)
    fleet.world.run_for(5)
    set_password(PASSWORD)
    log_in(trustee, trust_id).expect(201)
