"""One project floods each route of the table, through one site and on to another, beside a second.

Work takes simulated time here, counted in Python calls, so a run is the same on any machine.
"""

from collections import Counter
from contextlib import contextmanager

import pytest

from simulation.fleet import COMPUTE, Fleet, Layout
from simulation.world import World
from simulation.world.cores import CallMeter
from skerry.runtime.charges import Charges
from tests.api.route_table import CASES
from tests.api.things import SITE, Things

CALL_S = 25e-6
CLIENTS = 16
MOST_SHARE = 0.9
FLOOD_S, SETTLED_AFTER_S, PROBE_EVERY_S = 1.6, 1.0, 0.1
# What Skerry does not offer is refused by a few shared handlers, so one of each kind will do.
REFUSALS = {(c.path.split("/")[1], c.status): c for c in CASES if c.status >= 400}
FLOODS = [*(case for case in CASES if case.status < 400), *REFUSALS.values()]


@contextmanager
def work_taking_time(fleet):
    nodes = [node for group in fleet.groups for node in fleet.nodes(group)]
    for node in nodes:
        node.run_on(CallMeter(CALL_S, fleet.world.random_for(f"samples of {node.name}")))
    yield
    for node in nodes:
        node.run_on(None)


@pytest.fixture
def fleet():
    """One for each flood, so that a result does not depend on which ran before it."""
    with counted_fleet() as fleet:
        yield fleet


@contextmanager
def counted_fleet(seed=1):
    with World(seed) as world:
        hosts = {"host_vcpus": 500, "host_ram_mb": 10**6, "host_disk_gb": 10**4}
        fleet = Fleet(world, Layout(sites=2, **hosts)).start()
        fleet.neighbour = fleet.new_tenant("neighbour")
        fleet.watched = {site: fleet.neighbour.boot(site=site) for site in fleet.sites}
        yield fleet


def ran_s(node):
    return node.loop.core_time.ran_s


def flood(fleet, case, entries=(SITE, "site-002")):
    """Returns the share of its core that the busiest site node used, and the neighbour's calls."""
    world, leaders = fleet.world, {site: fleet.leader(site) for site in fleet.sites}
    owner = fleet.new_tenant(label := "flood", instances=-1, cores=-1, ram=-1)
    caller = {"anyone": fleet.anonymous, "admin": fleet.admin}.get(case.role, owner)
    callers = [caller.using(case.microversion).at(leaders[site]) for site in entries]
    request = case.method, *Things(fleet, owner, label).fill([case.path, case.body, case.headers])
    if case.method == "GET":
        callers[0].request(*request)  # What a first call imports is no part of a flood.
    ends_at, floods, probes = world.now + FLOOD_S, [], []

    def again(client):
        if world.now < ends_at:
            floods.append(call := client.begin(*request))
            call.then(lambda _: again(client))

    def probe():
        for site, server_id in fleet.watched.items():
            path = f"{COMPUTE}/servers/{server_id}"
            probes.extend(fleet.neighbour.at(node).begin("GET", path) for node in fleet.nodes(site))
        if world.now < ends_at:
            world.after(PROBE_EVERY_S, probe)

    with work_taking_time(fleet):
        for n in range(CLIENTS):
            again(callers[n % len(callers)])
        probe()
        world.run_for(SETTLED_AFTER_S)
        before_s = {node: ran_s(node) for at in fleet.watched for node in fleet.nodes(at)}
        world.run_for(span_s := FLOOD_S - SETTLED_AFTER_S)
        assert not all(call.done for call in floods)
        share = max(ran_s(node) - cpu_s for node, cpu_s in before_s.items()) / span_s
        world.run_until(lambda: all(call.done for call in floods + probes))
    world.run_for(3)
    return share, probes


def terms_led(fleet):
    nodes = [node for group in fleet.groups for node in fleet.nodes(group)]
    return sum(node.runtime.counts["store_terms_led"] for node in nodes)


@pytest.mark.slow
@pytest.mark.parametrize("case", FLOODS, ids=str)
def test_a_flood_of_any_route_leaves_room_for_others_and_causes_no_election(fleet, case):
    terms = terms_led(fleet)
    share, probes = flood(fleet, case)
    assert terms_led(fleet) == terms
    assert {probe.result().status for probe in probes} == {200}
    assert share < MOST_SHARE


@pytest.mark.slow
def test_a_flood_of_a_public_route_leaves_room_wherever_the_samples_fall():
    case = next(case for case in CASES if case.path == "/image/versions")
    for seed in range(50):
        with counted_fleet(seed) as fleet:
            assert flood(fleet, case)[0] < MOST_SHARE


@pytest.mark.slow
@pytest.mark.parametrize(
    "route", ["PATCH /identity/v3/users/{spare_user}", "PUT /network/v2.0/quotas/{spare_project}"]
)
def test_changes_that_queued_before_their_project_was_paced_leave_room_too(route):
    case = next(case for case in CASES if str(case) == route)
    for seed in range(2, 12):
        with counted_fleet(seed) as fleet:
            assert flood(fleet, case)[0] < MOST_SHARE


@pytest.mark.slow
def test_a_flood_of_status_calls_pays_for_their_confirmations_too():
    case = next(case for case in CASES if str(case) == f"GET {COMPUTE}/servers/{{server}}")
    for seed in range(1, 4):
        with counted_fleet(seed) as fleet:
            assert flood(fleet, case)[0] < MOST_SHARE


@pytest.mark.slow
def test_a_leader_paces_a_flood_of_console_urls_that_its_follower_passes_on():
    case = next(case for case in CASES if "os-getSerialConsole" in str(case))
    for seed in range(2, 8):
        with counted_fleet(seed) as fleet:
            assert flood(fleet, case)[0] < MOST_SHARE


def test_a_far_node_paces_a_flood_that_its_entry_site_has_room_for(fleet):
    case = next(case for case in CASES if case.path == f"/fleet/v1/groups/{SITE}")
    del fleet.watched["site-002"]  # Alone there, the project may have nearly all of the core.
    share, probes = flood(fleet, case, entries=["site-002"])
    assert {probe.result().status for probe in probes} == {200}
    assert share < MOST_SHARE


@pytest.mark.parametrize("is_charged", [True, False])
def test_it_is_the_charges_that_leave_that_room(fleet, monkeypatch, is_charged):
    if not is_charged:
        monkeypatch.setattr(Charges, "charge", lambda *_: None)
    case = next(case for case in CASES if case.path == f"{COMPUTE}/flavors/detail")
    share, _ = flood(fleet, case)
    assert (share < MOST_SHARE) == is_charged


def test_the_index_and_a_far_home_charge_the_project_whose_calls_they_serve(fleet, monkeypatch):
    charged, charge = Counter(), Charges.charge

    def note(charges, running, cpu_s):
        charged[charges, running and running.project_id] += cpu_s
        charge(charges, running, cpu_s)

    monkeypatch.setattr(Charges, "charge", note)
    tenant = fleet.tenant.at("site-002")
    server_id = tenant.boot(site=SITE)
    with work_taking_time(fleet):
        for n in range(100):
            tenant.list(f"name=vm|{n}").expect(200)
            tenant.put(f"{COMPUTE}/servers/{server_id}", {"server": {"name": "vm"}}).expect(200)
    assert charged[fleet.leader(SITE).runtime.charges, tenant.project_id]
    assert any(
        charged[node.runtime.charges, tenant.project_id] for node in fleet.nodes("region-01")
    )
