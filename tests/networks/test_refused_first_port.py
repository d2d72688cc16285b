"""A site must join a project before it can check a first port, and takes that back."""

import pytest

from skerry.models.plans import Join, SeenPlan
from skerry.networks.departures import Departures
from skerry.runtime.errors import Unavailable
from tests.monitoring.test_failed_jobs import as_in_production
from tests.networks.neutron import ROOT, Neutron, in_groups

SITE = "site-004"


@pytest.mark.parametrize("has_a_server", [False, True])
def test_a_refused_first_port_joins_no_site_to_its_project(make_fleet, has_a_server):
    fleet = make_fleet(sites=4)
    neutron = Neutron(fleet.tenant)
    network, outside = neutron.network(), [{"ip_address": "10.9.9.9"}]
    group = neutron.make("security_group", name="web")
    if has_a_server:
        fleet.tenant.boot(site=SITE)
    fleet.world.run_for(6)
    before = neutron.show("network", network)
    neutron.at(SITE).post("port", network_id=network["id"], fixed_ips=outside).expect(400)
    fleet.world.run_for(30)
    assert neutron.show("network", network) == before
    joins = fleet.leader("region-01").program.homes.local.query(Join)
    assert SITE not in [join.site for join in joins if join.is_joined or join.has_ports]
    assert fleet.leader(SITE).program.homes.local.query(SeenPlan).count() == has_a_server
    fleet.cut(SITE)
    fleet.tenant.delete(f"{ROOT}/security-groups/{group['id']}").expect(204)


@pytest.mark.parametrize("error", [KeyError, Unavailable])
def test_a_refused_first_port_is_undone_after_one_failure(make_fleet, monkeypatch, error):
    def leave_or_fail(*arguments):
        if errors:
            raise errors.pop()("planted")
        leave(*arguments)

    fleet, leave, errors = make_fleet(sites=4), Departures._leave, [error]
    neutron = Neutron(fleet.tenant)
    network, web = neutron.network(), neutron.make("security_group", name="web")
    fleet.tenant.boot(site=SITE)
    fleet.world.run_for(6)
    as_in_production(fleet.leader(SITE), monkeypatch)
    monkeypatch.setattr(Departures, "_leave", leave_or_fail)
    outside = [{"ip_address": "10.9.9.9"}]
    neutron.at(SITE).post("port", network_id=network["id"], fixed_ips=outside).expect(400)
    fleet.world.run_for(60)
    assert not errors
    fleet.cut(SITE)
    neutron.delete("security_group", web).expect(204)


@pytest.mark.parametrize(("cores", "instances", "status"), [(16, 9, 409), (1, 2, 403)])
def test_a_refused_first_launch_with_a_group_joins_no_site(make_fleet, cores, instances, status):
    fleet = make_fleet(sites=4)
    neutron = Neutron(tenant := fleet.new_tenant("shop", instances=instances))
    web = neutron.make("security_group", name="web")
    for _ in range(2):
        tenant.boot(8 if cores > 1 else 1, SITE)
    fleet.world.run_for(6)
    tenant.launch(cores, SITE, min_count=2, max_count=2, **in_groups("web")).expect(status)
    fleet.world.run_for(30)
    fleet.cut(SITE)
    neutron.delete("security_group", web).expect(204)
