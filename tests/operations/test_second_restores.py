"""What only a silent site holds survives further restores, and that site's old release."""

import shutil
from functools import partial

import pytest

from skerry.directory.taking_back import Word
from skerry.node.config import NodeConfig, load_config
from skerry.node.repair import going_back
from tests.lab.waiting import eventually
from tests.operations.simulated import by_restore, either_way
from tests.operations.test_going_back import (
    PLAIN,
    PROJECTS,
    REGION,
    SITE,
    USERS,
    holders_of,
    make_project,
)
from tests.operations.test_stragglers import (
    KEY_PAIRS,
    OTHER,
    bring_back,
    edit_user,
    leftovers,
    limits_of,
    lose_with,
    roles_path,
)

THIRD = "site-003"


@either_way
def test_a_site_that_is_silent_through_two_restores_keeps_its_change(make_office, prepare):
    office = make_office()
    made = lose_with(office, SITE, lambda: make_project(office))
    office.run(prepare(office, REGION)())
    bring_back(office, SITE)
    assert holders_of(office, made) == set(office.fleet.groups)
    assert leftovers(office) == []


class Edits:
    """Changes in two spells, of which the second must win wherever they meet."""

    def __init__(self, office):
        self.admin = office.fleet.admin
        names = ("edited", "gone", "gone-first")
        self.edited, self.gone, self.gone_first = map(office.fleet.new_tenant, names)
        self.key = {"keypair": {"name": "laptop", "user_id": self.edited.user_id}}
        self.key_path = f"{KEY_PAIRS}/laptop?user_id={self.edited.user_id}"

    def first(self, site):
        admin, edited = self.admin.at(site), self.edited
        edit_user(admin, edited, email="first", description="first")
        admin.set_limits(edited.project_id, instances=3, cores=4).expect(200, 504)
        admin.put(f"{roles_path(edited)}/admin", None).expect(204)
        admin.put(f"{roles_path(edited)}/reader", None).expect(204)
        admin.post(KEY_PAIRS, self.key).expect(201)
        edit_user(admin, self.gone, email="first")
        admin.delete(f"{USERS}/{self.gone_first.user_id}").expect(204)

    def second(self, site):
        admin, edited = self.admin.at(site), self.edited
        edit_user(admin, edited, email="second")
        admin.set_limits(edited.project_id, cores=6).expect(200, 504)
        admin.put(f"{roles_path(edited)}/admin", None).expect(204)
        admin.delete(f"{roles_path(edited)}/admin").expect(204)
        admin.post(KEY_PAIRS, self.key).expect(201)
        admin.delete(self.key_path).expect(202, 204)
        admin.delete(f"{USERS}/{self.gone.user_id}").expect(204)

    def check(self):
        admin, edited = self.admin, self.edited
        user = admin.get(f"{USERS}/{edited.user_id}").json["user"]
        assert (user["email"], user["description"]) == ("second", "first")
        assert limits_of(admin, edited) == (3, 6)
        roles = admin.get(roles_path(edited)).json["roles"]
        assert [each["id"] for each in roles] == ["member", "reader"]
        admin.get(self.key_path).expect(404)
        for tenant in (self.gone, self.gone_first):
            admin.get(f"{USERS}/{tenant.user_id}").expect(404)


def test_what_was_changed_between_two_restores_stays(make_office):
    office = make_office()
    lose_again, edits = by_restore(office, REGION), Edits(office)
    lose_with(office, SITE, partial(edits.first, SITE))
    edits.second(OTHER)
    office.world.run_for(5)
    office.run(lose_again())
    bring_back(office, SITE)
    edits.check()
    assert leftovers(office) == []


def test_another_region_gives_back_whom_the_first_restore_awaited(make_office):
    office = make_office(sites=6, regions=2, hosts=1)
    lose_again = by_restore(office, REGION)
    made = lose_with(office, SITE, lambda: make_project(office))
    office.run(lose_again())
    bring_back(office, SITE)
    assert holders_of(office, made) == set(office.fleet.groups)


@pytest.mark.parametrize("order", [(SITE, PLAIN), (PLAIN, SITE)])
@pytest.mark.parametrize("is_first_forgotten", [False, True])
def test_each_restore_may_leave_its_own_site_behind(make_office, order, is_first_forgotten):
    """If the first is forgotten, only the second's silent site has heard of it."""
    office = make_office(sites=4, hosts=1)
    edits, others = Edits(office), (OTHER, THIRD)
    office.world.run_for(2)
    lose, lose_again = by_restore(office, REGION), by_restore(office, REGION)
    copies = [by_restore(office, site) for site in others if is_first_forgotten]
    office.stop(*others, PLAIN)
    edits.first(SITE)
    made = make_project(office)
    office.stop(SITE)
    repair = lose()
    office.start(PLAIN, *others)
    office.run(repair)
    office.world.run_for(5)

    office.stop(*others)
    edits.second(PLAIN)
    office.world.run_for(2)
    office.stop(PLAIN)
    repair = lose_again()
    office.start(*others)
    for go_back in copies:
        office.run(go_back())
    assert office.run(repair, word=Word(trusted=(PLAIN,))).unheard == [SITE, PLAIN]
    for site in order:
        bring_back(office, site)
    edits.check()
    assert holders_of(office, made) == set(office.fleet.groups)
    assert leftovers(office) == []


def test_a_site_that_awaits_the_operators_word_still_does_after_a_second_restore(make_office):
    office = make_office(sites=4)
    lose_again = by_restore(office, REGION)
    made = lose_with(office, PLAIN, lambda: make_project(office, at=PLAIN))
    bring_back(office, PLAIN)
    office.run(lose_again())
    assert holders_of(office, made) == set()
    assert office.run(going_back.take_back, REGION, Word(trusted=(PLAIN,))) == []
    assert holders_of(office, made) == set(office.fleet.groups)


@pytest.mark.slow
def test_a_site_that_returns_on_the_last_release_keeps_its_change(make_old_desk, tmp_path):
    desk = make_old_desk(sites=3, hosts=1)
    lab, fleet = desk.lab, desk.fleet
    own, region, *rest = (
        [f"{group}/node-{node}" for node in (1, 2, 3)] for group in (SITE, REGION, OTHER, THIRD)
    )
    others = [name for names in rest for name in names]
    there, admin = (fleet.admin.at(fleet.api(site)) for site in (SITE, OTHER))

    def make(client, name):
        made = client.send("POST", PROJECTS, {"project": {"name": name}}).expect(201)
        return f"{PROJECTS}/{made.json['project']['id']}"

    desk.install_present()
    desk.run("restart", REGION, OTHER, THIRD)
    file = desk.run("group", "backup", REGION, "--to", tmp_path / "backups")["files"][REGION]
    lab.kill(*others)
    lost = make(there, "lost")
    lab.pause(*own)
    lab.kill(*region)
    for name in region:
        shutil.rmtree(load_config(desk.folder.config(name), NodeConfig).data_dir)
    # The lab itself would start them on the last release.
    for name in (*others, *region):
        desk.spawn("node", "run", desk.folder.config(name), log=desk.folder.log(name))
    for site in (OTHER, THIRD):
        desk.until_well(site)
    restore = ("group", "restore", REGION, file, "--yes")
    eventually(lambda: desk.attempt(*restore).returncode == 0)
    since = make(admin, "since")
    lab.resume(*own)

    eventually(lambda: "may hold changes" in desk.attempt("doctor").stdout)
    eventually(lambda: "Upgrade its nodes" in str(there.get(since).json))
    there.get(lost).expect(200)
    desk.run("restart", SITE)
    for client in (admin, there):
        for path in (lost, since):
            eventually(lambda: client.get(path).status == 200)  # noqa: B023
