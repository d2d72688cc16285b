"""One tenant's burst of large servers ages no other tenant's listings.

Links follow the lab's model of TCP, and lose one packet in a hundred.
"""

import random

import pytest

from experiments.listing.stand_ins import Wan
from simulation.fleet import COMPUTE
from simulation.world.network import End
from skerry.api import bulky_changes
from skerry.listing import BOUND_MS
from skerry.listing.streams import upstream

SITE, READERS = "site-003", ("site-002", "site-005", "site-006")
SERVERS = 300


@pytest.fixture(autouse=True)
def unpaced(monkeypatch):
    """A burst that enters at many nodes is this sharp, although each of them paces it."""
    monkeypatch.setattr(bulky_changes, "UNCOUNTED_BYTES", 1 << 30)


@pytest.fixture
def fleet(make_fleet, monkeypatch):
    fleet = make_fleet(sites=6, regions=2, replicas=1, hosts=40)
    fleet.heavy = fleet.new_tenant("heavy", instances=1000, cores=1000, ram=10**7)
    for tenant in (fleet.heavy, fleet.tenant):
        tenant.at(SITE).boot(name="first")
    monkeypatch.setattr(End, "_transmit", End._transmit)
    Wan(fleet.world, 0.01)
    fleet.world.run_for(5)
    return fleet


def burst(fleet, *, is_distinct):
    """Megabytes of rows, in about a second. Returns when each was acknowledged, by name."""
    acknowledged = {"first": fleet.world.now}
    for number in range(SERVERS):
        text = random.Random(number * is_distinct).randbytes
        metadata = {f"key-{n}": text(127).hex() for n in range(60)}
        fleet.heavy.at(SITE).launch(name=f"vm-{number}", metadata=metadata).expect(202)
        acknowledged[f"vm-{number}"] = fleet.world.now
    return acknowledged


def age_ms(tenant, at):
    (row,) = tenant.at(at).list("name=first&freshness=true").expect(200).json["servers"]
    return row["skerry:age_ms"]


def true_age_ms(index_node):
    """Of the oldest rows that it has."""
    as_of = min(copy.oldest().as_of for copy in index_node.program.listing.index.copies.values())
    return (index_node.runtime.clock.monotonic() - as_of) * 1000


def count(tenant, at):
    ids = []
    while True:
        url = "/compute/v2.1/servers?limit=40" + (f"&marker={ids[-1]}" if ids else "")
        if not (page := tenant.at(at).get(url).expect(200).json["servers"]):
            return len(ids)
        ids += [row["id"] for row in page]


def test_a_burst_of_alike_servers_keeps_everybody_within_the_bound(fleet):
    burst(fleet, is_distinct=False)
    for _ in range(20):
        for at in READERS:
            assert max(age_ms(fleet.heavy, at), age_ms(fleet.tenant, at)) <= BOUND_MS
        fleet.world.run_for(0.3)
    assert {count(fleet.heavy, at) for at in READERS} == {SERVERS + 1}


def test_a_burst_that_one_link_cannot_carry_takes_several_and_stays_within_the_bound(fleet):
    burst(fleet, is_distinct=True)
    for _ in range(30):
        for at in READERS:
            assert max(age_ms(fleet.heavy, at), age_ms(fleet.tenant, at)) <= BOUND_MS
        fleet.world.run_for(0.3)
    assert {count(fleet.heavy, at) for at in READERS} == {SERVERS + 1}


def test_a_burst_that_no_link_can_carry_ages_only_its_own_tenant_and_truly(fleet, monkeypatch):
    monkeypatch.setattr(upstream, "MAX_LINKS", 1)
    # Or it would be answered by the collector, which has the rows first.
    near = [node.name for node in fleet.nodes("region-01")]
    fleet.world.internet.partition([f"{READERS[-1]}/node-1"], near)
    acknowledged, strict_answers = burst(fleet, is_distinct=True), []
    was_refused, world = False, fleet.world

    def judge(call):
        if min(map(true_age_ms, fleet.nodes("region-02")[:2])) > BOUND_MS + 100:
            strict_answers.append(call.result().status)

    # On a timer of their own, as one slow round below can span the whole lag.
    def ask_strictly():
        path = f"{COMPUTE}/servers?all_tenants=1&complete=true&name=first"
        (call := fleet.admin.at(READERS[-1]).begin("GET", path)).then(lambda _: judge(call))

    for number in range(30):
        world.after(number / 2, ask_strictly)
    for number in range(15):
        fleet.tenant.at(SITE).launch(name=f"other-{number}").expect(202)
        fleet.world.run_for(1)
        for at in READERS:
            assert age_ms(fleet.tenant, at) <= BOUND_MS
            assert count(fleet.tenant, at) >= number - 2
        began = fleet.world.now
        strict = fleet.admin.at(READERS[-1]).list("all_tenants=1&complete=true&name=first")
        if min(map(true_age_ms, fleet.nodes("region-02")[:2])) > BOUND_MS + 100:
            strict_answers.append(strict.status)
        reply = fleet.heavy.at(READERS[-1]).list("freshness=true&limit=1").expect(200, 503)
        for newest in reply.json.get("servers", ()):
            missed = [at for at in acknowledged.values() if at > acknowledged[newest["name"]]]
            assert all(at >= fleet.world.now - newest["skerry:age_ms"] / 1000 for at in missed)
            if newest["skerry:age_ms"] - 1000 * (fleet.world.now - began) > BOUND_MS:
                strict_answers.append(strict.status)
        # It is refused while its rows are past the bound, and none of them is at hand.
        if was_refused and reply.status == 503:
            strict_answers.append(strict.status)
        was_refused = reply.status == 503
    assert set(strict_answers) == {503}
    fleet.world.run_for(120)
    for at in READERS:
        assert count(fleet.heavy, at) == SERVERS + 1
        assert age_ms(fleet.heavy, at) <= BOUND_MS


def test_a_late_projects_rows_reach_every_index_after_its_site_is_cut(fleet):
    burst(fleet, is_distinct=True)
    collector = fleet["region-01/node-2"].program.listing.index
    while len(collector) < SERVERS:
        fleet.world.run_for(0.1)
    fleet.cut(SITE)
    fleet.world.run_for(120)
    assert {count(fleet.heavy, at) for at in READERS} == {len(collector) - 1}
