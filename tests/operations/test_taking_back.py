"""A restored region takes its changes back from the sites, and they stay."""

import shutil

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory import log
from skerry.models.directory import Project
from skerry.node.config import NodeConfig, load_config
from tests.lab.waiting import eventually
from tests.operations.simulated import by_restore, either_way
from tests.operations.test_confirmed_changes import (
    FLAVORS,
    OTHER,
    TOKENS,
    bring_back,
    lose_while_apart,
    store_of,
)
from tests.operations.test_going_back import PROJECTS, REGION, SITE, USERS


@either_way
def test_ended_access_stays_ended_at_every_site_once_the_silent_one_returns(make_office, prepare):
    office = make_office()
    fleet, admin = office.fleet, office.fleet.admin
    names = ("gone", "changed", "out", "demoted", "kept")
    gone, changed, out, demoted, kept = (fleet.new_tenant(name, cores=8) for name in names)

    def changes():
        admin.delete(f"{USERS}/{gone.user_id}").expect(204)
        password = {"user": {"password": "new"}}
        admin.request("PATCH", f"{USERS}/{changed.user_id}", password).expect(200)
        out.delete(TOKENS, {"X-Subject-Token": out.token}).expect(204)
        roles = f"{PROJECTS}/{demoted.project_id}/users/{demoted.user_id}/roles"
        admin.delete(f"{roles}/member").expect(204)

    assert office.run(lose_while_apart(office, prepare, [OTHER], [SITE], changes)).unheard == [SITE]
    office.world.run_for(5)
    fleet.anonymous.at(OTHER).try_login("changed", PASSWORD, "changed").expect(401)
    bring_back(office, SITE)
    for site in fleet.sites:
        for tenant in (gone, changed, out, demoted):
            tenant.at(site).get(FLAVORS).expect(401)
        kept.at(site).get(FLAVORS).expect(200)
        fleet.anonymous.at(site).try_login("changed", PASSWORD, "changed").expect(401)
        fleet.anonymous.at(site).login("changed", "new", "changed")


def test_it_goes_on_when_the_regions_leader_dies_part_way(make_office, monkeypatch):
    office = make_office()
    fleet, names = office.fleet, {f"lost-{number}" for number in range(20)}
    lose = by_restore(office, REGION)

    def held_by(store):
        return names & {project.name for project in store.query(Project)}

    def leader_has_begun():
        leader = fleet.current_leader(REGION)
        return leader and held_by(leader.program.homes.local)

    for name in sorted(names):
        fleet.admin.post(PROJECTS, {"project": {"name": name}}).expect(201)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 2)
    office.begin(lose())
    office.world.run_until(leader_has_begun)
    assert held_by(store_of(office)) < names
    fleet.leader(REGION).kill()
    office.world.run_for(60)
    fleet.admin.post(PROJECTS, {"project": {"name": "since"}}).expect(201)
    for group in fleet.groups:
        assert held_by(store_of(office, group)) == names


@pytest.mark.slow
def test_a_change_that_one_real_site_alone_stored_holds_up_no_restore(make_desk, tmp_path):
    desk = make_desk(sites=4, hosts=1)
    lab, fleet = desk.lab, desk.fleet
    housing = sorted(node["site"] for node in lab.cluster["regions"][0]["nodes"])
    (plain,) = {site["name"] for site in lab.cluster["sites"]} - {*housing}
    admin, there = (fleet.admin.at(fleet.api(site)) for site in (housing[0], plain))
    others = [f"{site}/node-{node}" for site in housing for node in (1, 2, 3)]
    region = [f"{REGION}/node-{node}" for node in (1, 2, 3)]

    def has_it(client):
        return client.get(f"{PROJECTS}?name=late").expect(200).json["projects"]

    file = desk.run("group", "backup", REGION, "--to", tmp_path / "backups")["files"][REGION]
    lab.kill(*others)
    there.send("POST", PROJECTS, {"project": {"name": "late"}}).expect(504)
    assert not has_it(there)
    lab.kill(*region)
    for name in region:
        shutil.rmtree(load_config(desk.folder.config(name), NodeConfig).data_dir)
    lab.start(*others, *region)

    assert desk.run("group", "restore", REGION, file, "--yes")["unheard"] == []
    # It got 504, so the region may take it or not, but all must agree.
    eventually(lambda: admin.send("POST", PROJECTS, {"project": {"name": "since"}}).expect(201))
    eventually(lambda: there.get(f"{PROJECTS}?name=since").expect(200).json["projects"])
    assert bool(has_it(there)) == bool(has_it(admin))
