"""A hash slot's projects work at its new home as before, and its old home decides nothing more."""

import asyncio
from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from simulation.fleet import Fleet
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import PASSWORD
from simulation.scenarios.homes import KEY_PAIRS, PROJECTS, PUBLIC_KEY, GrownLayout, insist
from simulation.world import World
from skerry.directory import log
from skerry.directory.copy import Copy
from skerry.directory.lease import Lease
from skerry.directory.moves.heir import INHERIT, Order
from skerry.directory.placement import hex_id_in, home_of
from skerry.directory.procedures import APPLY
from skerry.identity import credentials
from skerry.models.directory import KeyPair, LogEntry
from skerry.models.moves import Closure
from skerry.models.quota import Ledger, Rights
from skerry.models.size import Size
from skerry.monitoring.doctor import diagnose
from skerry.operator.repair import homes, removal
from skerry.quota import usage
from skerry.quota.region import SET_RESERVE, ReserveChange
from skerry.runtime.errors import Conflict, OutcomeUnknown
from tests.compute.test_groups import boot_member, site_of
from tests.compute.test_placement import new_group
from tests.quota.probes import fill
from tests.quota.test_restored_projects import tenant_homed_in
from tests.recovery.test_deposits import by_old_disks, each_node, reboot, store_of

ONE, TWO, THREE = "region-01", "region-02", "region-03"
NETWORKS = "/network/v2.0/networks"


@pytest.fixture
def make_fleet():
    with ExitStack() as stack:

        def make(sites=6, regions=3, founders=3):
            layout = GrownLayout(sites=sites, regions=regions, founders=founders, index_nodes=1)
            fleet = Fleet(stack.enter_context(World(1)), layout)
            fleet.desk = stack.enter_context(Desk.opened(fleet, lambda *_: None))
            fleet.start().world.run_for(2)
            return fleet

        yield make


def run(fleet, command, *arguments):
    insist(fleet, fleet.desk, command, *arguments)
    fleet.world.run_for(3)
    fleet.admin = fleet.anonymous.login("admin", PASSWORD, "admin")


def once(fleet, command, *arguments):
    return fleet.operator.run(command(fleet.desk.crew(lambda _: None), *arguments))


def shares(fleet, group="site-001"):
    slots = fleet.leader(group).program.homes.topology.slots
    return [len(slots.of(region)) for region in fleet.regions]


def troubles(fleet):
    topology = fleet.operator.program.topology
    found = fleet.operator.run(diagnose(fleet.operator.program, topology.regions()))
    return {(trouble.kind, trouble.subject) for trouble in found.troubles}


def by_retiring(fleet, region):
    run(fleet, homes.retire, region)


def by_rehoming(fleet, region):
    each_node(fleet, [region], "kill")
    run(fleet, homes.rehome, [region], None, ())


either_way = pytest.mark.parametrize("move", [by_retiring, by_rehoming])


@dataclass
class Holdings:
    """One of each thing that only a project's home knows of."""

    tenant: object

    def __post_init__(self):
        there = self.tenant.at("site-002")
        self.group = new_group(self.tenant, "affinity")
        boot_member(there, self.group, availability_zone="site-002")
        self.keyed = there.launch(key="once").expect(202).id
        self.network = (
            there.post(NETWORKS, {"network": {"name": "own"}}).expect(201).json["network"]
        )

    def check(self, limit):
        here = self.tenant.at("site-003")
        assert here.launch(key="once").expect(202).id == self.keyed
        assert site_of(here, boot_member(here, self.group)) == "site-002"
        assert (
            here.get(f"{NETWORKS}/{self.network['id']}").expect(200).json["network"]["name"]
            == "own"
        )
        here.post(NETWORKS, {"network": {"name": "next"}}).expect(201)
        assert len(fill(here, "site-003")) == limit - 3


@either_way
def test_a_project_keeps_its_limit_name_key_pin_and_network(make_fleet, move):
    fleet = make_fleet()
    held = Holdings(tenant := tenant_homed_in(fleet, THREE, "web", instances=7))
    name = fleet.admin.get(f"{PROJECTS}/{tenant.project_id}").json["project"]["name"]
    move(fleet, THREE)
    held.check(limit=7)
    fleet.admin.post(PROJECTS, {"project": {"name": name}}).expect(409)
    fleet.admin.set_limits(tenant.project_id, instances=9).expect(200)
    assert len(fill(tenant, "site-006")) == 2
    assert shares(fleet)[2] == 0
    assert troubles(fleet) == set()


def test_later_regions_take_their_share_and_then_end_access_for_the_first(make_fleet):
    fleet = make_fleet(founders=1)
    assert troubles(fleet) == {("no_share", TWO), ("no_share", THREE)}
    tenants = [fleet.new_tenant(f"t{n}", instances=2) for n in range(6)]
    run(fleet, homes.balance)
    assert shares(fleet) == [342, 341, 341]
    assert all(len(fill(tenant, "site-004")) == 2 for tenant in tenants)
    ledgers = [store_of(fleet, region).query(Ledger).count() for region in fleet.regions]
    assert sum(ledgers) == 8 > ledgers[0]
    thief = tenant_homed_in(fleet, ONE, "thief").at("site-004")
    thief.list().expect(200)
    each_node(fleet, [ONE], "kill")
    assert ("home_down", ONE) in troubles(fleet)
    change = {"user": {"enabled": False}}
    fleet.admin.request("PATCH", f"/identity/v3/users/{thief.user_id}", change).expect(200)
    fleet.world.run_for(5)
    thief.list().expect(401)


def test_the_last_region_whose_index_runs_is_not_retired(make_fleet):
    fleet = make_fleet(sites=2, regions=2, founders=2)
    keepers = {member.name for member in fleet.groups[TWO].members if member.keeps_index}
    (keeper,) = (node for node in fleet.nodes(TWO) if node.name in keepers)
    keeper.kill()
    fleet.world.run_for(3)
    with pytest.raises(Conflict, match="listing index"):
        once(fleet, homes.retire, ONE)
    keeper.start()
    run(fleet, homes.retire, ONE)


def test_changes_wait_out_a_planned_move(make_fleet):
    fleet = make_fleet(founders=1)
    tenants, calls = [fleet.new_tenant(f"t{n}") for n in range(5)], []

    def change(number):
        body = {"keypair": {"name": f"k{number}", "public_key": PUBLIC_KEY}}
        calls.append(tenants[number % 5].at(fleet.sites[number % 6]).begin("POST", KEY_PAIRS, body))
        calls.append(fleet.admin.begin("POST", PROJECTS, {"project": {"name": f"p{number}"}}))

    for number in range(100):
        fleet.world.after(number / 10, change, number)
    run(fleet, homes.balance)
    fleet.world.run_for(10)
    assert [call.result() for call in calls if call.result().status != 201] == []
    assert len(calls) == 200


def test_a_region_that_was_only_cut_gives_out_nothing_more(make_fleet):
    fleet = make_fleet(sites=9)
    tenant = tenant_homed_in(fleet, THREE, "web", instances=4)
    topology, processes = fleet.operator.program.topology, fleet.world.processes
    name = next(text for n in range(99) if home_of(topology, text := f"p{n}").name == THREE)
    fleet.world.run_for(3)
    island = {each for each in processes if each.startswith((THREE, "site-009"))}
    pairs = [(a, b) for a in island for b in processes.keys() - island]
    fleet.world.internet.blocked.update(pairs + [(b, a) for a, b in pairs])
    old_admin = fleet.admin.at("site-009")
    run(fleet, homes.rehome, [THREE], None, ())
    assert len(fill(tenant, "site-001")) == 4
    made = fleet.admin.post(PROJECTS, {"project": {"name": name}}).expect(201).json["project"]
    assert fleet.current_leader(THREE)
    tenant.at("site-009").launch(1, "site-009").expect(503)
    old_admin.post(PROJECTS, {"project": {"name": name}}).expect(504)
    fleet.heal()
    fleet.world.run_for(15)
    listed = fleet.admin.at("site-009").get(f"{PROJECTS}?name={name}").expect(200).json
    assert [project["id"] for project in listed["projects"]] == [made["id"]]
    assert fill(tenant, "site-009") == []


def test_a_region_that_was_only_cut_does_not_deny_what_its_heir_has_made(make_fleet):
    fleet = make_fleet(sites=9)
    tenant, processes = tenant_homed_in(fleet, THREE, "web"), fleet.world.processes
    fleet.world.run_for(3)
    island = {each for each in processes if each.startswith((THREE, "site-009"))}
    pairs = [(a, b) for a in island for b in processes.keys() - island]
    fleet.world.internet.blocked.update(pairs + [(b, a) for a, b in pairs])
    run(fleet, homes.rehome, [THREE], None, ())
    tenant.post(KEY_PAIRS, {"keypair": {"name": "new", "public_key": PUBLIC_KEY}}).expect(201)
    fleet.world.run_for(10)
    tenant.at("site-009").get(f"{KEY_PAIRS}/new").expect(503)


def test_a_lost_region_leaves_alone_a_record_that_it_has_copied_from_its_heir(
    make_fleet, monkeypatch
):
    """Or it would list the heir's survivors without that one, and its sites would drop it."""
    monkeypatch.setattr(Lease, "_holds", lambda _: True)  # As with keepers that were given up.
    fleet = make_fleet(sites=9)
    tenant, processes = tenant_homed_in(fleet, THREE, "web"), fleet.world.processes
    tenant.post(KEY_PAIRS, {"keypair": {"name": "kept", "public_key": PUBLIC_KEY}})
    fleet.world.run_for(3)
    island = {each for each in processes if each.startswith((THREE, "site-009"))}
    pairs = [(a, b) for a in island for b in processes.keys() - island]
    fleet.world.internet.blocked.update(pairs + [(b, a) for a, b in pairs])
    run(fleet, homes.rehome, [THREE], TWO, ())
    heir, origin = store_of(fleet, TWO), fleet.operator.program.topology.group(TWO).number
    taken = heir.get(KeyPair, tenant.user_id, "kept").sequence
    before_handover = heir.query(LogEntry).where(origin=origin, sequence__lte=taken).all()
    lost = fleet.leader(THREE)
    batch = log.LogBatch(origin, 0, before_handover, None)
    lost.run(lost.program.homes.write(THREE, APPLY, [batch]))
    reply = tenant.at("site-009").request("DELETE", f"{KEY_PAIRS}/kept")
    held = store_of(fleet, THREE).get(KeyPair, tenant.user_id, "kept")
    assert held and held.sequence == taken
    assert b"taking this record over" in reply.expect(503).body


def test_a_region_that_is_lost_with_its_sites_is_recounted(make_fleet):
    fleet, gone = make_fleet(), ["site-005", "site-006"]
    held = Holdings(tenant_homed_in(fleet, THREE, "web", instances=7))
    port = {"port": {"network_id": held.network["id"]}}
    held.tenant.at("site-002").post("/network/v2.0/ports", port).expect(201)
    held.tenant.boot(1, gone[0])
    each_node(fleet, [THREE, *gone], "kill")
    reboot(fleet, "site-001", "site-004")
    with pytest.raises(OutcomeUnknown):
        once(fleet, homes.rehome, [THREE], None, ())
    with pytest.raises(OutcomeUnknown, match=r"site-005.*site-006.*--give-up"):
        once(fleet, homes.rehome, [THREE], None, ())
    run(fleet, homes.rehome, [THREE], None, gone)
    held.tenant.at("site-003").launch(key="once").expect(503)
    for site in gone:
        run(fleet, removal.retire, site)
    fleet.world.run_for(40)
    held.check(limit=7)


@pytest.mark.parametrize("is_trusted", [True, False, None])
def test_a_rehoming_undoes_no_change_of_a_live_site_unasked(make_fleet, monkeypatch, is_trusted):
    """With None, nobody need be asked, as that site is a trustee whose copy has the log."""
    if is_trusted is not None:
        monkeypatch.setattr("skerry.directory.marks.take", lambda *_, **__: asyncio.sleep(0))
    fleet = make_fleet(sites=7, regions=2, founders=2)
    absent, gone = (fleet.groups[region].housing for region in (ONE, TWO))
    (plain,) = {*fleet.sites} - {*absent, *gone}
    tenant = tenant_homed_in(fleet, TWO, "web").at(gone[0])
    path = f"{PROJECTS}/{tenant.project_id}"
    fleet.world.run_for(20)
    each_node(fleet, [ONE, *absent], "kill")
    fleet.admin.at(gone[0]).request("PATCH", path, {"project": {"enabled": False}}).expect(200)
    fleet.world.run_for(20)
    each_node(fleet, [TWO, *gone], "kill")
    each_node(fleet, [ONE, *absent], "start")
    fleet.world.run_for(10)
    crew = fleet.desk.crew(lambda _: None)
    crew.patience_s = 15
    if is_trusted is not None:
        with pytest.raises(OutcomeUnknown, match=f"{plain}.*--trust"):
            fleet.operator.run(homes.rehome(crew, [TWO], None, gone), 60)
    word = {True: (gone, [plain]), False: ([*gone, plain], []), None: (gone, [])}[is_trusted]
    run(fleet, homes.rehome, [TWO], None, *word)
    assert fleet.admin.get(path).expect(200).json["project"]["enabled"] is (is_trusted is False)


def test_two_lost_regions_are_named_together(make_fleet):
    fleet = make_fleet()
    held = [Holdings(tenant_homed_in(fleet, each, each, instances=4)) for each in (ONE, TWO)]
    each_node(fleet, [ONE, TWO], "kill")
    with pytest.raises(OutcomeUnknown):
        once(fleet, homes.rehome, [ONE], None, ())
    assert shares(fleet) == [342] * 3
    run(fleet, homes.rehome, [ONE, TWO], None, ())
    for each in held:
        each.check(limit=4)


def test_a_limit_that_is_passed_on_to_the_new_home_is_confirmed_there(make_fleet, monkeypatch):
    fleet, awaited, await_copy = make_fleet(), [], usage.await_confirmation
    tenant, operator = tenant_homed_in(fleet, ONE, "web"), fleet.operator.program
    monkeypatch.setattr(
        usage, "await_confirmation", lambda h, at: awaited.append(at) or await_copy(h, at)
    )
    order = Order((operator.topology.slots.slot_of(tenant.project_id),))
    fleet.operator.run(operator.write(TWO, INHERIT, order))
    fleet.world.run_until(lambda: store_of(fleet, ONE).query(Closure).first())
    fleet.admin.set_limits(tenant.project_id, instances=2).expect(200)
    assert awaited == [TWO]


@pytest.mark.parametrize("is_cut_first", [False, True])
def test_a_site_that_joins_another_region_hides_no_aggregate(make_fleet, is_cut_first):
    fleet, url = make_fleet(sites=9), "/compute/v2.1/os-aggregates"
    body = {"aggregate": {"name": "rack", "availability_zone": "site-009"}}
    fleet.admin.post(url, body).expect(200)
    fleet.cut(*["site-009"] * is_cut_first)
    by_retiring(fleet, THREE)
    fleet.cut("site-009")
    listed = fleet.admin.get(url).expect(503 if is_cut_first else 200)
    assert is_cut_first or [each["name"] for each in listed.json["aggregates"]] == ["rack"]


def test_a_region_that_answers_is_not_declared_lost(make_fleet):
    fleet = make_fleet()
    with pytest.raises(Conflict, match="is not lost"):
        once(fleet, homes.rehome, [ONE], None, ())
    assert troubles(fleet) == set()


@pytest.mark.parametrize("lost", [ONE, TWO])
def test_either_end_is_lost_in_the_middle_of_a_move(make_fleet, lost):
    fleet = make_fleet()
    held = Holdings(tenant_homed_in(fleet, ONE, "web", instances=5))
    operator = fleet.operator.program
    fleet.operator.run(operator.write(TWO, INHERIT, Order(tuple(operator.topology.slots.of(ONE)))))
    fleet.world.run_until(lambda: store_of(fleet, ONE).query(Closure).first())
    each_node(fleet, [lost], "kill")
    run(fleet, homes.rehome, [lost], THREE, ())
    held.check(limit=5)


def test_a_lost_regions_copy_of_a_ledger_that_it_gave_away_is_left_alone(make_fleet):
    fleet = make_fleet()
    tenant, operator = tenant_homed_in(fleet, ONE, "web", instances=4), fleet.operator.program
    order = Order((operator.topology.slots.slot_of(tenant.project_id),))
    fleet.operator.run(operator.write(TWO, INHERIT, order))
    fleet.world.run_until(lambda: store_of(fleet, TWO).row(Ledger, tenant.project_id))
    each_node(fleet, [ONE], "kill")
    fleet.world.run_for(8)
    assert len(fill(tenant, "site-003")) == 4
    run(fleet, homes.rehome, [ONE], TWO, ())
    assert store_of(fleet, TWO).get(Ledger, tenant.project_id).out.instances == 4
    assert fill(tenant, "site-005") == []


@pytest.mark.parametrize("region", [ONE, TWO])
def test_either_end_goes_back_to_before_the_move(make_fleet, region):
    fleet = make_fleet()
    tenant, operator = tenant_homed_in(fleet, ONE, "web", instances=5), fleet.operator.program
    go_back = by_old_disks(fleet, region)
    order = Order((operator.topology.slots.slot_of(tenant.project_id),))
    fleet.operator.run(operator.write(TWO, INHERIT, order))
    fleet.world.run_for(8)
    held = Holdings(tenant)
    go_back()
    fleet.world.run_for(15)
    assert shares(fleet, region) == [341, 343, 342]
    held.check(limit=5)


@either_way
def test_a_site_heeds_a_home_whose_revisions_are_lower(make_fleet, move):
    fleet = make_fleet()
    tenant, operator = tenant_homed_in(fleet, THREE, "web"), fleet.operator.program
    reboot(fleet, THREE)
    fleet.world.run_for(10)

    def reserve(count):
        change = ReserveChange(
            None, tenant.project_id, "site-001", size := Size(count, count, count)
        )
        home = home_of(operator.topology, tenant.project_id).name
        fleet.operator.run(operator.write(home, SET_RESERVE, change))
        fleet.world.run_for(5)
        assert store_of(fleet, "site-001").get(Rights, tenant.project_id).reserve == size

    reserve(3)
    move(fleet, THREE)
    reserve(5)


def test_a_credential_of_the_last_release_still_ends_with_its_user(make_fleet, monkeypatch):
    fleet = make_fleet(founders=1)
    tenant, operator = fleet.tenant, fleet.operator.program
    monkeypatch.setattr(
        credentials, "hex_id_beside", lambda h, key: hex_id_in(h, home_of(h.topology, key))
    )
    user = f"/identity/v3/users/{tenant.user_id}"
    made = tenant.post(
        f"{user}/application_credentials", {"application_credential": {"name": "ci"}}
    )
    secret = {key: made.expect(201).json["application_credential"][key] for key in ("id", "secret")}
    login = {"identity": {"methods": ["application_credential"], "application_credential": secret}}

    def after(**change):
        fleet.admin.request("PATCH", user, {"user": change}).expect(200)
        fleet.world.run_for(5)
        return fleet.anonymous.post("/identity/v3/auth/tokens", {"auth": login})

    order = Order((operator.topology.slots.slot_of(secret["id"]),))
    fleet.operator.run(operator.write(TWO, INHERIT, order))
    robot = fleet.anonymous.logged_in(after(description="moved").expect(201))
    assert shares(fleet) == [1023, 1, 0]
    robot.list().expect(200)
    after(password="another password").expect(201)
    robot.list().expect(401)
    after(enabled=False).expect(401)
    after(enabled=True).expect(401)


@pytest.mark.parametrize("leaving", [ONE, TWO, THREE])
def test_a_retirement_ends_although_one_heir_hears_late_of_the_others_share(
    make_fleet, monkeypatch, leaving
):
    async def store_late(copy, batches, *more, store=Copy.store):
        await asyncio.sleep(1.5 * (copy._group.kind == "region"))
        await store(copy, batches, *more)

    fleet = make_fleet()
    monkeypatch.setattr(Copy, "store", store_late)
    once(fleet, homes.retire, leaving)
    fleet.world.run_for(10)
    assert fleet.leader("site-001").program.homes.topology.group(leaving).retired
