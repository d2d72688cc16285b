"""A host that says what no replica told it harms nothing, and loses its seat."""

import pytest
from msgspec.structs import replace

from skerry.store.messages import LOSS_ACCEPTED, VOUCHED, Statement
from skerry.store.operations import VOUCH, Vouch
from skerry.store.witnesses import host, panel, steward
from skerry.store.witnesses.polls import Poll
from skerry.store.witnesses.seals import is_genuine, sealed
from tests.store.witnessed import WitnessedSite

HUGE = 2**64 - 1
LIES = {
    "term": lambda nodes: {"term": HUGE},
    "likely term": lambda nodes: {"term": 1000},
    "incarnations": lambda nodes: {"incarnations": dict.fromkeys(nodes, HUGE)},
    "stranger": lambda nodes: {"incarnations": {"stranger": 1000}},
    "vouch": lambda nodes: {"incarnations": {VOUCHED: HUGE, LOSS_ACCEPTED: HUGE}},
    "tickets": lambda nodes: {"left_out": dict.fromkeys(nodes, HUGE)},
    "later set": lambda nodes: {"since": (HUGE, HUGE), "term": HUGE},
}


@pytest.fixture
def falsify(monkeypatch):
    def falsify(liar, **fields):
        token = liar.run(host.ReplicaWitness(liar.program, liar.disk, str)._load()).token

        def poll(its_token, stored, *rest):
            if its_token == token and stored.seats:
                stored = replace(stored, **fields)
            return Poll(its_token, stored, *rest)

        monkeypatch.setattr(host, "Poll", poll)

    return falsify


def lie_of(site, lie):
    return LIES[lie]([node.name for node in site.nodes])


def highest_number(site):
    rafts = [site.replica(node).raft for node in site.awake()]
    return max(
        number
        for raft in rafts
        for number in (
            raft.state.term,
            *raft.state.incarnations.values(),
            *raft.witnessing.awaited.values(),
        )
    )


@pytest.mark.parametrize("lie", LIES)
@pytest.mark.parametrize("role", [0, 2])
def test_a_false_witness_changes_nothing_when_a_replica_dies(world, falsify, lie, role):
    site = WitnessedSite(world, hosts=5)
    falsify(site.hosts[0], **lie_of(site, lie))
    for honest in site.hosts[1:]:
        honest.drive.sync_s = (0.02, 0.02)
    dead = site.roles()[role]
    dead.power_off()
    assert site.add_within(3) == 2
    dead.start()
    world.run_for(20)
    assert len(site.account().in_sync) == 3
    assert highest_number(site) < 100


@pytest.mark.parametrize("lie", LIES)
def test_a_false_witness_only_delays_a_resumption(world, falsify, lie):
    site = WitnessedSite(world)
    falsify(site.hosts[0], **lie_of(site, lie))
    leader, survivor, _ = site.roles()
    site.lose_power(leader)
    assert site.add_within(10) is None
    assert "host-0" in site.status(survivor).recovering
    leader.start()
    assert site.add_within(5) == 2
    assert highest_number(site) < 100


@pytest.mark.parametrize("lie", LIES)
def test_a_false_witness_loses_its_seat(world, falsify, lie):
    site = WitnessedSite(world, hosts=5)
    falsify(site.hosts[0], **lie_of(site, lie))
    world.run_for(15)
    for _ in range(10):
        assert site.account().witnesses == tuple(each.name for each in site.hosts[1:])
        world.run_for(7)


def test_a_witness_that_hides_who_was_left_out_is_outweighed(world, falsify):
    site = WitnessedSite(world)
    leader, forgetful, behind = site.roles()
    image = forgetful.drive.image()
    behind.power_off()
    assert site.do("add") == b"2"
    falsify(site.hosts[0], left_out={})
    site.lose_power(leader, forgetful, site.hosts[1])
    forgetful.drive.restore(image)
    forgetful.start()
    behind.start()
    assert site.add_within(20) is None
    leader.start()
    assert site.add_within(5) == 3


@pytest.mark.parametrize("silent", [0, 1, 2])
def test_of_six_witnesses_one_cannot_hide_that_though_two_more_missed_it(world, falsify, silent):
    site = WitnessedSite(world, hosts=6)
    leader, forgetful, behind = site.roles()
    liar, *others = (each for each in site.hosts if each.name in site.account().witnesses)
    unaware, aware = others[: len(others) // 2], others[len(others) // 2 :]
    image = forgetful.drive.image()
    for machine in (behind, *unaware):
        machine.power_off()
    assert site.do("add") == b"2"
    falsify(liar, left_out={})
    site.lose_power(leader, forgetful, *aware[:silent])
    forgetful.drive.restore(image)
    for machine in (forgetful, behind, *unaware):
        machine.start()
    assert site.add_within(20) is None
    leader.start()
    assert site.add_within(5) == 3


@pytest.mark.parametrize("hosts", range(1, 8))
def test_no_site_loses_a_write_to_one_witness_whose_disk_goes_back(world, hosts):
    site = WitnessedSite(world, hosts=hosts)
    leader, forgetful, behind = site.roles()
    seated = [each for each in site.hosts if each.name in site.account().witnesses]
    images = {each: each.drive.image() for each in (forgetful, *seated[:1])}
    for machine in (behind, *seated[2:]):
        machine.power_off()
    assert site.do("add") == b"2"
    site.lose_power(leader, *images)
    for machine, image in images.items():
        machine.drive.restore(image)
    for machine in (*images, behind, *seated[2:]):
        machine.start()
    assert site.add_within(20) is None
    leader.start()
    assert site.add_within(5) == 3


def test_witnesses_that_a_vouch_dismissed_are_not_taken_for_false_ones(world):
    site = WitnessedSite(world)
    site.lose_power(site.leader(), *site.hosts)
    world.run_for(2)
    for node in site.awake():
        site.ask(VOUCH, Vouch(without_witnesses=True), node)
    assert site.add_within(10) == 2
    for each in site.hosts:
        each.start()
    world.run_until(lambda: len(site.account().witnesses) == 4, 5)


def test_witnesses_that_were_named_with_no_key_serve_and_are_then_named_anew(world, monkeypatch):
    with monkeypatch.context() as before:
        before.setattr(panel.Panel, "new_key", lambda _: b"")
        before.setattr(panel, "sealed", lambda question, _: question)
        before.setattr(steward, "lacks_a_key", lambda _: False)
        site = WitnessedSite(world)
    site.lose_power(site.leader())
    assert site.add_within(5) == 2
    world.run_for(3)
    assert site.replica(site.leader()).raft.witnessing.key
    assert len(site.account().witnesses) == 4


def test_a_seal_fits_only_its_own_number_name_and_key():
    first = sealed(Statement(term=5, incarnations={"a": 2, "b": 1}), b"key")
    second = sealed(Statement(term=4, incarnations={"b": 3}, left_out={"a": 9}), b"key")
    both = host.merged(first, second)
    assert is_genuine(both, b"key")
    assert not is_genuine(both, b"other")
    assert not is_genuine(replace(both, term=6), b"key")
    moved = dict.fromkeys(["incarnation a", "ticket b"], both.seals["incarnation b"])
    assert not is_genuine(Statement(incarnations={"a": 3}, seals=moved), b"key")
    assert not is_genuine(Statement(left_out={"b": 3}, seals=moved), b"key")
