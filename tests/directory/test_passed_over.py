"""A group that 0.6.0 led gets the records whose kinds that release did not know."""

from contextlib import contextmanager

import pytest

from simulation.fleet import PASSWORD
from simulation.fleet.client import COMPUTE
from skerry.directory import log, rules, ticks
from skerry.directory.placement import home_of
from skerry.mapper import replace
from skerry.models.directory import LogEntry, QuotaClass, Tick
from tests.directory.test_trust import FLAVORS
from tests.quota.test_default_class import limits, new_project, set_class

LATE = "site-004"


@contextmanager
def passing_over(fleet, monkeypatch, *groups, kinds=(Tick, QuotaClass)):
    """As under 0.6.0, their copies move past those kinds and store none."""
    store, apply = log._store, log.apply

    def apply_as_then(tx, batch, *rest, **named):
        whole_at = log.position(tx, batch.origin).whole_at
        applied = apply(tx, batch, *rest, **named)
        if tx.peer.name.split("/")[0] in groups:
            tx.put(replace(log.position(tx, batch.origin), whole_at=whole_at))
        return applied

    def store_known(tx, kind, key, body):
        is_at_its_home = tx.peer.role == "site" and tx.query(LogEntry).first()
        if is_at_its_home or tx.peer.name.split("/")[0] not in groups or kind not in kinds:
            store(tx, kind, key, body)

    with monkeypatch.context() as patch:
        patch.setattr(log, "_store", store_known)
        patch.setattr(log, "apply", apply_as_then)
        yield
        fleet.world.run_for(5)


def restart(fleet, *nodes):
    for node in nodes:
        node.kill()
        node.start()
        fleet.world.run_for(5)


def upgrade(fleet, group):
    restart(fleet, *fleet.nodes(group))
    fleet.world.run_for(5)


def count_a_day(fleet):
    for region in fleet.operator.program.topology.regions():
        home = fleet.leader(region.name)

        def count(tx, region=region, topology=home.program.homes.topology):
            for tick in tx.query(Tick).all():
                if home_of(topology, tick.id).name == region.name:
                    later = replace(tick, count=tick.count + ticks.ticks_in(86_400))
                    log.append(tx, region.number, Tick, (tick.id,), later)

        home.call(home.program.homes.write_now, count)


def test_logins_at_a_site_that_was_upgraded_a_day_late_work_everywhere(wide, monkeypatch):
    with passing_over(wide, monkeypatch, LATE):
        count_a_day(wide)
    upgrade(wide, LATE)
    client = wide.anonymous.at(LATE).login("demo", PASSWORD, "demo")
    assert {client.at(site).get(FLAVORS).status for site in wide.sites} == {200}
    wide.tenant.at(LATE).get(FLAVORS).expect(401)


@pytest.mark.parametrize("kind", ["site", "region"])
def test_a_group_that_passed_over_the_quota_class_gets_it(wide, monkeypatch, kind):
    topology = wide.operator.program.topology
    other = next(r.name for r in topology.regions() if r is not home_of(topology, "default"))
    group = LATE if kind == "site" else other
    set_class(wide.admin, cores=100).expect(200)
    wide.world.run_for(5)
    with passing_over(wide, monkeypatch, group):
        set_class(wide.admin, cores=7).expect(200)
    upgrade(wide, group)
    assert wide.leader(group).program.homes.local.get(QuotaClass, "default").limit.cores == 7


def test_a_project_that_a_late_region_made_without_the_class_is_reported(fleet, monkeypatch):
    def vet_as_the_last_release(context, before, after):
        return replace(vet(context, before, after), limit=None)

    set_class(fleet.admin, cores=7).expect(200)
    vet = rules.vet
    monkeypatch.setattr(rules, "vet", vet_as_the_last_release)
    made = fleet.admin.post("/identity/v3/projects", {"project": {"name": "new"}})
    assert b"Set its quota" in made.expect(504).body


def test_a_site_that_passed_the_class_over_still_gives_it(make_fleet, monkeypatch):
    fleet = make_fleet(sites=10, regions=2, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    site = "site-003"
    with passing_over(fleet, monkeypatch, site, kinds=[QuotaClass]):
        set_class(fleet.admin, instances=3, cores=5).expect(200)
        assert fleet.leader(site).program.homes.local.get(QuotaClass, "default") is None
        admin = fleet.admin.at(site)
        project_id = new_project(admin, "new")
        assert limits(admin, project_id) == (3, 5)
        admin.delete(f"{COMPUTE}/os-quota-sets/{fleet.tenant.project_id}").expect(202)
        assert limits(admin, fleet.tenant.project_id) == (3, 5)
    restart(fleet, *fleet.nodes(site))  # Its upgrade.
    assert limits(admin, project_id, "/defaults") == (3, 5)
