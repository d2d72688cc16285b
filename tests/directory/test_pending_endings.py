"""While a home has yet to carry an ending out, every read, login and edit takes it for done."""

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory import ending_editor, home
from skerry.directory.copy import Copy
from skerry.directory.moves.heir import INHERIT, Order
from skerry.directory.placement import home_of
from skerry.models.directory import Project, User
from skerry.models.moves import Closure
from skerry.runtime.errors import Conflict
from tests.api.identity import test_trusts as trusts
from tests.api.identity.test_keystone import make_credential, use_credential
from tests.directory.test_late_changes import FLAVORS, V3, statuses, tenants_of

HOME, OTHER = "region-02", "region-01"


class Scene:
    """`guest` is homed in OTHER, and is a member and a reader of `host`'s project, in HOME."""

    def __init__(self, fleet):
        self.fleet, self.admin = fleet, fleet.admin
        (self.host,), (self.guest,) = tenants_of(fleet, HOME, 1), tenants_of(fleet, OTHER, 1)
        self.project = f"{V3}/projects/{self.host.project_id}"
        self.roles = f"{self.project}/users/{self.guest.user_id}/roles"
        for role in ("member", "reader"):
            self.admin.put(f"{self.roles}/{role}").expect(204)
        fleet.world.run_for(10)

    def log_in(self, user, project, site="site-001"):
        local = self.fleet.leader(site).program.homes.local
        names = local.get(User, user.user_id).name, local.get(Project, project.project_id).name
        return self.fleet.anonymous.at(site).login(names[0], PASSWORD, names[1])

    def edit_project(self, site="site-001", **fields):
        return self.admin.at(site).request("PATCH", self.project, {"project": fields})

    def lose_home(self):
        for node in self.fleet.nodes(HOME):
            node.kill()

    def bring_home_back(self):
        for node in self.fleet.nodes(HOME):
            node.start()
        self.fleet.world.run_for(30)

    def withhold_homes_log(self, monkeypatch, site):
        origin = self.fleet.groups[HOME].number

        async def store(copy, batches, *more, store=Copy.store):
            is_deaf = copy._group.name == site
            await store(copy, [b for b in batches if not (is_deaf and b.origin == origin)], *more)

        monkeypatch.setattr(Copy, "store", store)


@pytest.fixture
def scene(wide):
    return Scene(wide)


EDITS_OF_NOTHING = {
    "tag": lambda admin, path: admin.put(f"{path}/tags/billed"),
    "same tags": lambda admin, path: admin.put(f"{path}/tags", {"tags": ["billed"]}),
    "no fields": lambda admin, path: admin.request("PATCH", path, {"project": {}}),
}


@pytest.mark.parametrize("edit", EDITS_OF_NOTHING)
def test_an_edit_that_asks_for_no_disabling_undoes_no_enabling(scene, monkeypatch, edit):
    scene.edit_project(enabled=False, tags=["billed"]).expect(200)
    scene.fleet.world.run_for(5)
    with monkeypatch.context() as patch:
        scene.withhold_homes_log(patch, "site-004")
        scene.edit_project(enabled=True).expect(200)
        scene.lose_home()
        EDITS_OF_NOTHING[edit](scene.admin.at("site-004"), scene.project).expect(503)
    scene.bring_home_back()
    assert scene.admin.get(scene.project).json["project"]["enabled"]


def test_a_disabling_may_repeat_the_other_fields(scene):
    scene.edit_project(description="old").expect(200)
    scene.lose_home()
    assert not scene.edit_project(enabled=False, description="old").json["project"]["enabled"]
    scene.host.get(FLAVORS).expect(401)


def test_a_disabling_does_not_claim_a_field_that_only_an_old_copy_had(scene, monkeypatch):
    scene.edit_project(description="old").expect(200)
    scene.fleet.world.run_for(5)
    with monkeypatch.context() as patch:
        scene.withhold_homes_log(patch, "site-004")
        scene.edit_project(description="new").expect(200)
        scene.lose_home()
        scene.fleet.world.after(1.5, patch.undo)
        scene.edit_project("site-004", enabled=False, description="old").expect(503, 504)


def test_a_disabled_project_reads_so_in_its_users_lists_and_is_no_default(scene):
    user, project_id = f"{V3}/users/{scene.guest.user_id}", scene.host.project_id
    scene.admin.request("PATCH", user, {"user": {"default_project_id": project_id}}).expect(200)
    scene.lose_home()
    scene.edit_project(enabled=False).expect(200)
    listed = scene.guest.get(f"{user}/projects").json["projects"]
    assert [each["id"] for each in listed if not each["enabled"]] == [project_id]
    offered = scene.guest.get(f"{V3}/auth/projects").json["projects"]
    assert [each["id"] for each in offered] == [scene.guest.project_id]
    secret = {"user": {"id": scene.guest.user_id, "password": PASSWORD}}
    login = {"auth": {"identity": {"methods": ["password"], "password": secret}}}
    assert "project" not in scene.guest.post(trusts.TOKENS, login).expect(201).json["token"]


def test_a_repeated_removal_gets_404_and_ends_no_later_token(scene):
    scene.lose_home()
    scene.admin.delete(f"{scene.roles}/reader").expect(204)
    member = scene.log_in(scene.guest, scene.host)
    scene.admin.delete(f"{scene.roles}/reader").expect(404)
    member.get(FLAVORS).expect(200)
    scene.admin.delete(f"{scene.roles}/member").expect(204)
    scene.admin.delete(f"{scene.roles}/member").expect(404)
    member.get(FLAVORS).expect(401)


def test_no_credential_is_made_that_an_earlier_removal_would_delete(scene):
    scene.lose_home()
    scene.admin.delete(f"{scene.roles}/reader").expect(204)
    member = scene.log_in(scene.guest, scene.host)
    make_credential(member, name="deploy").expect(503)
    trusts.entrust(member, scene.host).expect(503)
    make_credential(scene.guest, name="in another project").expect(201)
    scene.bring_home_back()
    made = make_credential(scene.log_in(scene.guest, scene.host), name="deploy")
    scene.fleet.world.run_for(10)
    use_credential(scene.fleet.anonymous, made).expect(201)


def test_a_site_that_missed_the_enabling_does_not_call_a_later_token_ended(scene):
    scene.lose_home()
    scene.edit_project(enabled=False).expect(200)
    scene.fleet.world.run_for(5)
    scene.fleet.cut("site-004")
    scene.bring_home_back()
    scene.edit_project(enabled=True).expect(200)
    scene.log_in(scene.host, scene.host).at("site-004").get(FLAVORS).expect(503)
    scene.host.at("site-004").get(FLAVORS).expect(401)


def lose_the_heir_of(fleet, record_id, slots_kept=8):
    operator = fleet.operator.program
    slots = operator.topology.slots
    moving = {*slots.of(HOME)[slots_kept:], slots.slot_of(record_id)}
    fleet.operator.run(operator.write(OTHER, INHERIT, Order(tuple(sorted(moving)))))
    fleet.world.run_until(lambda: fleet.leader(HOME).program.homes.local.query(Closure).first())
    for node in fleet.nodes(OTHER):
        node.kill()
    fleet.world.run_for(10)


def test_a_removal_in_a_stuck_move_hides_the_credentials_that_it_ends(scene):
    host, role = scene.host, f"{scene.project}/users/{scene.host.user_id}/roles/reader"
    scene.admin.put(role).expect(204)
    make_credential(host, name="ci").expect(201)
    lose_the_heir_of(scene.fleet, host.project_id)
    listed = f"{V3}/users/{host.user_id}/application_credentials"
    assert scene.admin.get(listed).json["application_credentials"]
    scene.admin.delete(role).expect(204)
    assert not scene.admin.get(listed).json["application_credentials"]


def test_a_disabling_in_a_stuck_move_voids_a_credentials_token(scene):
    fleet, host = scene.fleet, scene.host
    job = host.logged_in(use_credential(fleet.anonymous, make_credential(host, name="ci")))
    lose_the_heir_of(fleet, host.user_id)
    disabled = {"user": {"enabled": False}}
    scene.admin.request("PATCH", f"{V3}/users/{host.user_id}", disabled).expect(200)
    fleet.world.run_for(5)
    assert statuses(fleet, job) == {401}


@pytest.mark.parametrize("slots_kept", [0, 1])
def test_a_home_takes_the_ending_itself_for_a_slot_that_is_stuck_in_a_move(scene, slots_kept):
    fleet, host = scene.fleet, scene.host
    lose_the_heir_of(fleet, host.user_id, slots_kept)
    host.delete(trusts.TOKENS, {"x-subject-token": host.token}).expect(204)
    fleet.world.run_for(5)
    assert statuses(fleet, host) == {401}
    for node in fleet.nodes(OTHER):
        node.start()
    fleet.world.run_for(30)
    assert statuses(fleet, host) == {401}


@pytest.mark.parametrize("names_home", [HOME, OTHER])
def test_the_name_of_a_user_that_an_ending_has_deleted_is_free(scene, monkeypatch, names_home):
    fleet, user = scene.fleet, f"{V3}/users/{scene.host.user_id}"
    topology = fleet.operator.program.topology
    name = next(n for n in map(str, range(99)) if home_of(topology, n).name == names_home)
    scene.admin.request("PATCH", user, {"user": {"name": name}}).expect(200)
    scene.lose_home()
    scene.admin.delete(user).expect(204)
    scene.admin.post(f"{V3}/users", {"user": {"name": name}}).expect(503)
    monkeypatch.setattr(ending_editor, "resumable", lambda _: ())  # The home is slow to do it.
    scene.bring_home_back()
    scene.admin.post(f"{V3}/users", {"user": {"name": name}}).expect(201)


def test_a_name_is_not_refused_for_rivals_that_claim_it_and_then_fail(scene, monkeypatch):
    rivals = ["a" * 32, "b" * 32]

    def take(tx, claim, take=home._take):
        if rivals:
            raise Conflict("It is being taken.", holder=[rivals.pop(), 0])
        take(tx, claim)

    monkeypatch.setattr(home, "_take", take)
    scene.admin.post(f"{V3}/users", {"user": {"name": "free"}}).expect(201)


ENDINGS = {
    "disable user": ("PATCH", "users/{user}", {"user": {"enabled": False}}),
    "delete user": ("DELETE", "users/{user}", None),
    "disable project": ("PATCH", "projects/{project}", {"project": {"enabled": False}}),
    "remove one role": ("DELETE", "projects/{project}/users/{user}/roles/reader", None),
    "delete credential": ("DELETE", "users/{user}/application_credentials/{credential}", None),
    "delete trust": ("DELETE", "OS-TRUST/trusts/{trust}", None),
}
READS = (
    "users",
    "users/{user}",
    "users/{user}/projects",
    "users/{user}/application_credentials",
    "users/{user}/application_credentials/{credential}",
    "projects",
    "projects/{project}",
    "projects/{project}/users/{user}/roles",
    "role_assignments",
    "OS-TRUST/trusts",
    "OS-TRUST/trusts/{trust}",
)


@pytest.mark.parametrize("ending", ENDINGS)
def test_every_read_says_the_same_before_and_after_the_home_carries_it_out(scene, ending):
    host = scene.host
    scene.admin.put(f"{scene.project}/users/{host.user_id}/roles/reader").expect(204)
    made = make_credential(host, name="ci").expect(201).json["application_credential"]
    ids = {"user": host.user_id, "project": host.project_id, "credential": made["id"]}
    ids["trust"] = trusts.new_trust(host, scene.guest)

    def read_all():
        replies = {path: scene.admin.get(f"{V3}/{path.format(**ids)}") for path in READS}
        return {
            path: reply.json if reply.status == 200 else None for path, reply in replies.items()
        }

    scene.fleet.world.run_for(5)
    at_first, (method, path, body) = read_all(), ENDINGS[ending]
    scene.lose_home()
    scene.admin.request(method, f"{V3}/{path.format(**ids)}", body).expect(200, 204)
    meanwhile = read_all()
    scene.bring_home_back()
    assert at_first != meanwhile == read_all()
