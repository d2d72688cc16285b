"""A network's blocks cost work in proportion to its subnets, and not to their square."""

import random

import pytest

from skerry.models.plans import Join, Network, Plan, Share, Subnet
from skerry.networks.blocks import spans
from skerry.networks.blocks.grants import Grants
from skerry.networks.blocks.holding import running_low

SITE, COUNT = "site-001", 200
SUBNETS = {
    f"s{n}": Subnet(
        id=f"s{n}",
        network_id="n",
        cidr=f"10.0.{n}.0/24",
        gateway=None,
        pools=((f"10.0.{n}.2", f"10.0.{n}.254"),),
    )
    for n in range(COUNT)
}
PLAN = Plan(items={"n": Network(id="n", hints=(SITE,))} | SUBNETS)


@pytest.fixture
def runs_handled(monkeypatch):
    seen, joined = [], spans.joined
    monkeypatch.setattr(spans, "joined", lambda runs: joined(seen.append(r) or r for r in runs))
    return seen


def granted():
    joins = {SITE: Join(project_id="p", site=SITE)}
    assert Grants(PLAN, joins).top_up(joins[SITE], SUBNETS) == ()
    return joins[SITE].blocks


def test_a_site_looks_at_each_block_a_few_times(make_fleet, runs_handled):
    reader = make_fleet(sites=1, replicas=1).leader(SITE).program.homes.local
    share = Share(project_id="p", blocks={"n": granted()["n"][1:]})
    runs_handled.clear()
    assert list(running_low(reader, share, PLAN, SITE)) == ["s0"]
    assert len(runs_handled) < 20 * COUNT


def test_so_does_its_region(runs_handled):
    assert len(granted()["n"]) == COUNT
    assert len(runs_handled) < 20 * COUNT


def test_spans_agree_with_sets():
    chance = random.Random(1)
    for _ in range(2000):
        one, other = (set(chance.sample(range(24), chance.randrange(12))) for _ in range(2))
        assert spans.common(spans.of(one), spans.of(other)) == spans.of(one & other)
        assert spans.union(spans.of(one), spans.of(other)) == spans.of(one | other)
