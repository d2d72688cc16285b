"""A site's nodes each have a fiftieth of a core, and far more work than fits it."""

import pytest

from simulation.fleet import COMPUTE
from simulation.world.cores import CallMeter, Core
from skerry.runtime.charges import Ticket
from skerry.runtime.door import FEWEST_TURNS, MAX_TURNS
from skerry.runtime.lanes import CHANGE
from skerry.runtime.strain import MOST_NARROWING
from tests.overload.loads import refused, share, steadily, took_s

SITE, CALL_S, RIVALS = "site-001", 2e-6, 50
LAUNCHES_PER_S, STARVED_S = 50, 20
TOKENS = "/identity/v3/auth/tokens"


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 4))
def test_it_builds_no_queue_finishes_what_it_accepts_and_recovers(make_fleet, seed):
    fleet = make_fleet(seed, sites=1, hosts=40)
    world, nodes = fleet.world, fleet.nodes(SITE)
    tenant = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1)
    old = [tenant.launch(1, SITE).expect(202).id for _ in range(400)]
    world.run_for(10)
    cores = [Core(world.timeline, CallMeter(CALL_S, world.random_for(n.name))) for n in nodes]
    for node, core in zip(nodes, cores, strict=True):
        core.runnable += RIVALS
        node.run_on(core)

    def launch(chance):
        return tenant.at(chance.choice(nodes)).begin_launch(1, SITE)

    def delete(chance):
        return tenant.at(chance.choice(nodes)).begin_destroy(old.pop())

    launches = steadily(world, LAUNCHES_PER_S, STARVED_S, launch)
    deletes = steadily(world, 15, STARVED_S, delete)
    world.run_for(STARVED_S)
    for core in cores:
        core.runnable -= RIVALS
    world.run_for(5)
    later = steadily(world, LAUNCHES_PER_S, 1, launch)
    world.run_for(3)
    assert refused(launches) and share(launches, 202)
    assert took_s(launches + deletes, 50) < 3
    assert share(later, 202) == 1
    for call in launches:
        if call.result().status == 202:
            tenant.wait_for(call.result().id, "ACTIVE", within_s=1)
    world.run_for(10)
    for node in nodes:
        door = node.program.homes.rpc.door
        assert door._turns.places == MAX_TURNS and not (door._running or door.overrun)


def starve(node, monkeypatch):
    """As a second or two of lateness leaves its door."""
    monkeypatch.setattr(node.runtime.strain, "_narrow", lambda *_: None)
    node.runtime.strain.narrowing = MOST_NARROWING
    (door := node.program.homes.rpc.door)._fit()
    assert door._turns.places == FEWEST_TURNS


@pytest.mark.parametrize(("projects", "calls"), [(1, 20), (2, 20), (5, 3), (5, 1)])
def test_calls_that_wait_for_a_cut_site_get_no_other_project_refused(
    make_fleet, monkeypatch, projects, calls
):
    fleet = make_fleet(1)
    node = fleet.leader(SITE)
    neighbour, *waiters = (fleet.new_tenant(f"t{n}").at(node) for n in range(1 + projects))
    far, near = [each.boot(site="site-002") for each in waiters], neighbour.boot(site=SITE)
    fleet.cut("site-002")
    starve(node, monkeypatch)
    for waiter, id in list(zip(waiters, far, strict=True)) * calls:
        waiter.begin("GET", f"{COMPUTE}/servers/{id}")
    fleet.world.run_for(0.1)
    neighbour.show(near).expect(200)
    neighbour.destroy(near).expect(204)
    neighbour.launch(1, SITE).expect(202)


@pytest.mark.parametrize("at", ["entry", "home"])
def test_an_overloaded_door_refuses_no_end_of_access(make_fleet, monkeypatch, at):
    fleet = make_fleet(1)
    entry = fleet.leader(SITE)
    admin = fleet.new_tenant("boss", role="admin").at(entry)
    tenant = fleet.new_tenant("web").at(entry)
    subject = {"x-subject-token": tenant.token}
    user = tenant.get(TOKENS, subject).expect(200).json["token"]["user"]["id"]
    regions = [node for group in fleet.groups.keys() - fleet.sites for node in fleet.nodes(group)]
    for node in [entry] if at == "entry" else regions:
        starve(node, monkeypatch)
        flood(fleet.world, node, admin.project_id, seconds=10)
    fleet.world.run_for(2)
    creates = [
        admin.begin("POST", "/identity/v3/projects", {"project": {"name": f"new-{n}"}})
        for n in range(20)
    ]
    tenant.delete(TOKENS, subject).expect(204)
    admin.request("PATCH", f"/identity/v3/users/{user}", {"user": {"enabled": False}}).expect(200)
    admin.delete(f"/identity/v3/users/{user}").expect(204)
    assert refused(creates)


def flood(world, node, project_id, seconds):
    """Changes that each take half a second."""
    door, now = node.program.homes.rpc.door, node.runtime.clock.monotonic

    def ask():
        turn = Ticket(project_id, False, now())
        door.wait(turn, CHANGE, lambda _: node.loop.call_later(0.5, door.leave, turn))

    steadily(world, 1500, seconds, lambda _: node.call(ask))


def test_it_answers_a_crowd_of_polls_in_a_few_passes(make_fleet, monkeypatch):
    fleet = make_fleet(1, sites=1)
    node = fleet.leader(SITE)
    tenant = fleet.new_tenant("web").at(node)
    path = f"{COMPUTE}/servers/{tenant.boot()}"
    starve(node, monkeypatch)
    before = node.runtime.counts["store_reads"]
    passes, door = [], node.program.homes.rpc.door
    pass_glances = door._pass_glances
    monkeypatch.setattr(door, "_pass_glances", lambda: passes.append(pass_glances()))
    node.pause()
    polls = [tenant.begin("GET", path) for _ in range(60)]
    fleet.world.run_for(0.1)
    node.resume()
    assert share(polls, 200) == 1 and node.runtime.counts["store_reads"] >= before + 60
    assert 0 < len(passes) <= 3


def test_a_poll_that_would_wait_for_seconds_is_refused_at_once(make_fleet, monkeypatch):
    fleet = make_fleet(1)
    node = fleet.leader(SITE)
    tenant = fleet.new_tenant("web").at(node)
    path = f"{COMPUTE}/servers/{tenant.boot(site='site-002')}"
    fleet.cut("site-002")
    starve(node, monkeypatch)
    first = [tenant.begin("GET", path) for _ in range(40)]
    fleet.world.run_for(0.005)
    starve(node, monkeypatch)
    fleet.world.run_for(1.2)
    late = [tenant.begin("GET", path)]
    assert not all(call.done for call in first)
    assert share(late, 429) == 1 and took_s(late, 50) < 0.1
