"""Every site's leader learns roughly where rights are idle, at a bounded cost."""

from random import Random

import pytest

from simulation.fleet import Layout
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.net.channel import encode
from skerry.net.topology import Topology
from skerry.quota.idle import announcer, gossip, tree
from skerry.quota.idle.announcer import Announcer
from skerry.quota.idle.map import CHANGE, Bulletin, IdleMap, key_of
from skerry.quota.rights import read_rights
from tests.quota.probes import FAR, HUB, NEAR, count, fill, remove, settle_at

SMALL = Size(1, 2, 4096)
SPREAD_S = 30


def map_at(fleet, site):
    return fleet.leader(site).program.quota._gossip.map


def errors(tenant, readers, holders=None):
    """The holders whose cores a reader's map has wrong by over a factor of five."""
    fleet, found = tenant.fleet, []
    for reader in readers:
        shown = dict(map_at(fleet, reader).holders(key_of(tenant.project_id)))
        for holder in holders or fleet.sites:
            true = read_rights(fleet.leader(holder).program.homes.local, tenant.project_id).idle
            cores = true.cores, shown.get(fleet.groups[holder].number, NOTHING).cores
            found += [(reader, holder, cores)] * (max(cores) > 5 * min(cores))
    return found


def test_news_gives_the_same_map_in_any_order_and_only_once():
    speaker, bulletins = Announcer(7, IdleMap(), step=3), []
    for size in (SMALL * 64, NOTHING, SMALL * 4):
        speaker.note("web", size)
        bulletins.append(speaker.bulletin(wall_s=1000 - len(bulletins)))
    heard = IdleMap()
    assert [heard.hear(each) for each in bulletins[::-1] * 2] == [True, *[False] * 5]
    assert heard.holders(key_of("web")) == [(7, SMALL * 4)]


@pytest.mark.parametrize(
    ("times", "is_news"), [(0, True), (5, True), (6, False), (48, False), (49, True)]
)
def test_only_a_large_change_is_announced(times, is_news):
    speaker = Announcer(7, IdleMap(), step=3)
    speaker.note("web", SMALL * 16)
    speaker.bulletin(1000)
    speaker.note("web", SMALL * times)
    assert bool(speaker.due) == is_news


@pytest.mark.parametrize("sites", [300, 1000, 5000])
def test_a_site_hears_as_little_and_has_as_few_neighbours_in_a_fleet_of_any_size(sites):
    speaker, chance, now, sent = Announcer(7, IdleMap(), step=3), Random(1), 0.0, 0
    while now < 3000:
        for project in chance.sample(range(5000), 100):
            speaker.note(str(project), SMALL * 4 ** chance.randrange(6))
        bulletin = speaker.bulletin(1_800_000_000 + now)
        sent += len(encode(bulletin))
        now += announcer.pause_after(bulletin, sites)
    assert sites * sent / now <= announcer.FLEET_BYTES_A_SECOND

    neighbours = tree.neighbours(Topology(Layout(sites, sites // 20).groups()))
    reached, edge, hops = set(), {HUB}, 0
    while edge := {name for site in edge for name in neighbours[site]} - reached:
        reached, hops = reached | edge, hops + 1
    assert len(reached) == sites and hops <= 8
    assert max(map(len, neighbours.values())) == 7


def test_every_site_learns_of_the_holders_and_then_hears_nothing(fleet):
    tenant = fleet.new_tenant("web", cores=40)
    settle_at(tenant, NEAR)
    fleet.world.run_for(SPREAD_S)
    assert not errors(tenant, fleet.sites)
    heard = count(fleet, FAR, "quota_map_bytes")
    fleet.world.run_for(SPREAD_S)
    assert count(fleet, FAR, "quota_map_bytes") == heard > 0

    (leader := fleet.leader(FAR)).kill()
    leader.start()
    fleet.world.run_for(10)
    assert not errors(tenant, [FAR])


def test_news_goes_round_the_cut_root_of_the_tree_which_catches_up_at_the_heal(fleet):
    tenant = fleet.new_tenant("web", cores=12)
    settle_at(tenant, NEAR)
    fleet.world.run_for(SPREAD_S)
    servers = fill(tenant, FAR)
    fleet.cut(HUB)
    remove(tenant.at(FAR), servers[1:])
    fleet.world.run_for(2 * SPREAD_S)
    others = [site for site in fleet.sites if site != HUB]
    assert errors(tenant, [HUB]) and not errors(tenant, others, others)
    fleet.heal()
    fleet.world.run_for(SPREAD_S)
    assert not errors(tenant, fleet.sites)


def test_a_wrong_map_and_unsound_bulletins_change_no_answer(fleet):
    tenant = fleet.new_tenant("web", cores=12)
    settle_at(tenant, NEAR)
    fleet.world.run_for(SPREAD_S)
    liar, key = fleet.leader(HUB), key_of(tenant.project_id)
    soon, plenty = int(liar.runtime.clock.wall()) + 600, CHANGE.pack(key, 0xFFFF)
    lies = [Bulletin(number, soon, plenty) for number in range(-1, 50)]
    lies += [Bulletin(1, -1, plenty), Bulletin(60, 2**32 - 1, plenty), Bulletin(61, soon, b"odd")]
    batch = gossip.Batch(lies, HUB, has_gap=False)
    liar.run(liar.program.homes.rpc.call_group(FAR, gossip.SPREAD, batch, 5))
    assert [site for site, _ in map_at(fleet, FAR).holders(key)] == list(range(50))
    assert len(fill(tenant, FAR)) == 10
