"""Whichever way a region is repaired, it keeps each network that any trustee's disk still has."""

import pytest

from skerry.directory.moves.heir import INHERIT, Order
from skerry.models.moves import Closure, Inheritance
from skerry.models.recovery import Deposit, Trustees
from skerry.networks import recovery
from skerry.networks.home import DIGESTS_KEPT
from skerry.operator.repair import homes, replicas
from skerry.recovery import DEPOSITS
from skerry.recovery.deposits import service
from skerry.recovery.deposits.estate import Estate
from skerry.recovery.deposits.sender import Sender
from skerry.recovery.deposits.service import REVIEW_EVERY_S
from skerry.runtime.errors import Unavailable
from tests.directory.test_moves import ONE, TWO, Holdings, make_fleet, run  # noqa: F401
from tests.networks.neutron import Neutron, in_groups
from tests.networks.test_large_plans import GROUP, RULE, add_rules
from tests.quota.test_restored_projects import by_restore, tenant_homed_in
from tests.recovery.test_deposits import each_node, reboot, store_of, trustees


def by_rehoming(fleet, region):
    return lambda: run(fleet, homes.rehome, [region], None, ())


either_way = pytest.mark.parametrize("prepare", [by_restore, by_rehoming])


@pytest.fixture
def fleet(make_fleet):  # noqa: F811
    return make_fleet(regions=2, founders=2)


@pytest.fixture
def neutron(fleet):
    return Neutron(tenant_homed_in(fleet, ONE, "web"))


@pytest.fixture
def unwritable(monkeypatch):
    """The sites in this set answer, but store no deposit."""

    async def write(sender, batch, deliver=Sender._write):
        if sender._site in sites:
            raise Unavailable("It was lost.")
        await deliver(sender, batch)

    sites = set()
    monkeypatch.setattr(Sender, "_write", write)
    return sites


def lose_region(fleet, rebooted=()):
    each_node(fleet, [ONE], "kill")
    reboot(fleet, *rebooted)
    fleet.world.run_for(5)


def check_kept(neutron, router):
    neutron.client.fleet.world.run_for(40)
    neutron.get("router", router).expect(200)


@either_way
@pytest.mark.parametrize("rebooted", [2, 5])
def test_trustees_that_rebooted_cost_no_network(fleet, neutron, prepare, rebooted):
    repair, router = prepare(fleet, ONE), neutron.make("router")
    lose_region(fleet, trustees(fleet)[:rebooted])
    repair()
    check_kept(neutron, router)


@either_way
def test_a_region_that_is_lost_again_loses_nothing_that_it_had_salvaged(
    fleet, neutron, prepare, monkeypatch
):
    def refuse(*_):
        raise Unavailable("It is busy.")

    first, second = by_restore(fleet, ONE), prepare(fleet, ONE)
    neutron.port(neutron.network(site="site-006"))
    fleet.cut("site-006")
    router = neutron.make("router")
    lose_region(fleet, trustees(fleet)[:2])
    fleet.heal()
    with monkeypatch.context() as patch:
        patch.setattr(recovery, "as_join", refuse)
        first()
        fleet.world.run_for(25)
        store = store_of(fleet, ONE)
        assert recovery.PLANS.is_pending(store) and not DEPOSITS.is_pending(store)
        lose_region(fleet)
    second()
    check_kept(neutron, router)


@either_way
def test_a_copy_that_no_digest_names_still_gives_what_has_lasted(fleet, neutron, prepare):
    repair, router = prepare(fleet, ONE), neutron.make("router")
    fleet.world.run_for(2)
    sites = trustees(fleet)
    images = [(node, node.drive.image()) for site in sites for node in fleet.nodes(site)]
    for number in range(DIGESTS_KEPT + 1):
        neutron.set_limits(router=number + 1).expect(200)
    each_node(fleet, [ONE], "kill")
    reboot(fleet, *sites, images=images)
    fleet.world.run_for(10)
    repair()
    check_kept(neutron, router)


def test_a_region_with_a_dead_node_has_trustees_again_after_a_power_cut(fleet, neutron):
    async def vouch(crew):
        await replicas.vouch(crew, ONE, accept_loss=False)

    repair = by_restore(fleet, ONE)
    reboot(fleet, ONE, *fleet.sites)
    fleet.nodes(ONE)[0].kill()
    fleet.world.run_for(5)
    run(fleet, vouch)
    fleet.world.run_for(30)
    assert sum(bool(head_at(fleet, site).trustees) for site in fleet.sites) == 5
    router = neutron.make("router")
    repair()
    check_kept(neutron, router)


def by_starting(fleet, region):
    return lambda: reboot(fleet, region)


@pytest.mark.parametrize("prepare", [by_restore, by_rehoming, by_starting])
def test_large_plans_return_over_thin_links(make_fleet, prepare):  # noqa: F811
    fleet = make_fleet(sites=2, regions=2, founders=2)
    repair = prepare(fleet, ONE)
    tenants = [Neutron(tenant_homed_in(fleet, ONE, name)) for name in ("a", "b")]
    groups = {each: each.make(GROUP, name="web") for each in tenants}
    for neutron, web in groups.items():
        add_rules(neutron, web, 9)
        for site in fleet.sites:
            neutron.client.boot(site=site, **in_groups("web"))
    fleet.world.run_for(3)
    fleet.world.internet.thin_sites.update(dict.fromkeys(fleet.sites, 70_000))
    lose_region(fleet, fleet.sites)
    repair()
    fleet.world.run_for(120)
    for neutron, web in groups.items():
        assert len(neutron.show(GROUP, web)[f"{RULE}s"]) == 902
        neutron.make("router")


def head_at(fleet, site):
    return store_of(fleet, site).get(Deposit, ONE) or Deposit(region=ONE)


def test_what_is_confirmed_just_after_the_copies_were_lost_is_deposited(fleet, neutron):
    repair = by_restore(fleet, ONE)
    reboot(fleet, ONE, *fleet.sites)
    fleet.world.run_for(3)
    while (reply := neutron.post("router")).status != 201:
        fleet.world.run_for(0.2)
    repair()
    check_kept(neutron, reply.json["router"])


@either_way
def test_a_set_stays_until_the_next_has_its_copies(
    fleet, neutron, prepare, unwritable, monkeypatch
):
    repair, (other,) = prepare(fleet, ONE), {*fleet.sites} - {*trustees(fleet)}
    unwritable.add(other)
    with monkeypatch.context() as patch:
        patch.setattr(service, "MOST_TRUSTEES", 1)
        patch.setattr(service, "candidates", lambda *_: [other])
        fleet.world.run_for(REVIEW_EVERY_S + 5)
        router = neutron.make("router")
        lose_region(fleet)
    unwritable.clear()
    repair()
    check_kept(neutron, router)


def test_an_heir_that_goes_back_at_once_remembers_that_it_must_count(fleet, neutron, unwritable):
    def stop_depositing(_):
        if not (heir.topology.slots.of(ONE) or heir.local.row(Inheritance, TWO)):
            unwritable.update(fleet.sites)

    go_back, router = by_restore(fleet, TWO), neutron.make("router")
    lose_region(fleet, trustees(fleet)[:2])
    heir = fleet.leader(TWO).program.homes
    heir.watch(Inheritance, stop_depositing)
    run(fleet, homes.rehome, [ONE], None, ())
    assert unwritable
    each_node(fleet, [TWO], "kill")
    unwritable.clear()
    go_back()
    check_kept(neutron, router)


def lose_the_heir_in_a_move(fleet):
    operator = fleet.operator.program
    fleet.operator.run(operator.write(TWO, INHERIT, Order(tuple(operator.topology.slots.of(ONE)))))
    fleet.world.run_until(lambda: store_of(fleet, ONE).query(Closure).first())
    each_node(fleet, [TWO], "kill")
    fleet.world.run_for(3)


def test_a_giver_takes_its_slots_back_although_it_must_count_their_heirs(fleet, neutron):
    router, theirs = neutron.make("router"), store_of(fleet, TWO).get(Trustees, TWO).sites
    lose_the_heir_in_a_move(fleet)
    reboot(fleet, *theirs[:2])
    run(fleet, homes.rehome, [TWO], None, ())
    check_kept(neutron, router)


def test_a_move_ends_after_a_power_cut_of_the_whole_fleet(fleet):
    held = Holdings(tenant_homed_in(fleet, ONE, "web", instances=5))
    lose_the_heir_in_a_move(fleet)
    reboot(fleet, ONE, *fleet.sites)
    each_node(fleet, [TWO], "start")
    run(fleet, homes.balance)
    fleet.world.run_for(30)
    held.check(limit=5)


def test_a_giver_that_is_interrupted_in_taking_its_slots_back_keeps_their_rows(
    fleet, neutron, monkeypatch
):
    def fail_once(*_):
        monkeypatch.undo()
        raise Unavailable("It lost the lead.")

    router = neutron.make("router")
    lose_the_heir_in_a_move(fleet)
    run(fleet, homes._inherit, ONE, Order(lost=(TWO,)))
    monkeypatch.setattr(Estate, "takings", fail_once)
    run(fleet, homes.rehome, [TWO], None, ())
    assert Estate.takings is not fail_once
    check_kept(neutron, router)
