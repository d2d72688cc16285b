"""A site's nodes each have a fiftieth of a core, and far more work than fits it."""

import pytest

from simulation.fleet import COMPUTE
from simulation.world.cores import CallMeter, Core
from skerry.runtime.window import NARROWEST, QUEUE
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
        assert node.runtime.strain.window.is_open and not node.runtime.strain.window.unfinished


def narrow_window(node, monkeypatch):
    """As a second or two of lateness on a crowded machine leaves it."""
    monkeypatch.setattr(node.runtime.strain, "_fit_window", lambda *_: None)
    node.runtime.strain.window.width = NARROWEST


def test_calls_that_wait_for_a_cut_site_get_no_other_project_refused(make_fleet, monkeypatch):
    fleet = make_fleet(1)
    node = fleet.leader(SITE)
    waiter, neighbour = (fleet.new_tenant(name).at(node) for name in ("a", "b"))
    far, near = waiter.boot(site="site-002"), neighbour.boot(site=SITE)
    fleet.cut("site-002")
    for _ in range(QUEUE):
        waiter.begin("GET", f"{COMPUTE}/servers/{far}")
    fleet.world.run_for(0.1)
    narrow_window(node, monkeypatch)
    neighbour.show(near).expect(200)
    neighbour.destroy(near).expect(204)
    waiter.show(far).expect(429)
    burst = [neighbour.begin_launch(1, "site-002") for _ in range(2 * NARROWEST)]
    assert len(refused(burst)) == NARROWEST


@pytest.mark.parametrize("at", ["entry", "home"])
def test_a_full_window_refuses_no_end_of_access(make_fleet, monkeypatch, at):
    fleet = make_fleet(1)
    entry = fleet.leader(SITE)
    admin = fleet.new_tenant("boss", role="admin").at(entry)
    tenant = fleet.new_tenant("web").at(entry)
    subject = {"x-subject-token": tenant.token}
    user = tenant.get(TOKENS, subject).expect(200).json["token"]["user"]["id"]
    regions = [node for group in fleet.groups.keys() - fleet.sites for node in fleet.nodes(group)]
    for node in [entry] if at == "entry" else regions:
        narrow_window(node, monkeypatch)
        for number in range(QUEUE):
            node.runtime.strain.window.unfinished[number] = f"project-{number}"
    admin.post("/identity/v3/projects", {"project": {"name": "new"}}).expect(429)
    tenant.delete(TOKENS, subject).expect(204)
    admin.request("PATCH", f"/identity/v3/users/{user}", {"user": {"enabled": False}}).expect(200)
    admin.delete(f"/identity/v3/users/{user}").expect(204)


_FEW_EACH = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="Only a project that fills the window is set aside."
)


@pytest.mark.parametrize(
    ("projects", "calls"), [(2, QUEUE), (5, NARROWEST), pytest.param(5, 1, marks=_FEW_EACH)]
)
def test_waiting_calls_of_several_projects_get_no_other_refused(
    make_fleet, monkeypatch, projects, calls
):
    fleet = make_fleet(1)
    node = fleet.leader(SITE)
    neighbour, *waiters = (fleet.new_tenant(f"t{n}").at(node) for n in range(1 + projects))
    far, near = [each.boot(site="site-002") for each in waiters], neighbour.boot(site=SITE)
    fleet.cut("site-002")
    for waiter, id in list(zip(waiters, far, strict=True)) * calls:
        waiter.begin("GET", f"{COMPUTE}/servers/{id}")
    fleet.world.run_for(0.1)
    narrow_window(node, monkeypatch)
    neighbour.show(near).expect(200)
    for waiter, id in zip(waiters, far, strict=True):
        waiter.show(id).expect(429)
