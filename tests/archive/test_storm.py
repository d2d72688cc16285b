"""Whenever a storm ends in a total loss, the archives know every guest, without any one host."""

from itertools import combinations

import pytest

from simulation.checks.archives import replayed
from skerry.archive import stream
from skerry.models.hosts import Claim
from skerry.store import compaction
from tests.archive.racks import SITE

HOSTS, SOUND = 8, 2


def upset(site, chance):
    world, host = site.world, chance.choice(site.rack[SOUND:])
    agent, drive, leader = host.agent, host.agent.drive, site.fleet.current_leader(SITE)
    lasts_s = chance.choice((0.05, 0.5, 3, 12))
    match chance.choice(("kill", "power", "pause", "cut", "full", "stall", "syncs", "leader")):
        case "kill" | "power" as how if agent.running:
            agent.kill() if how == "kill" else agent.power_off()
            world.after(lasts_s, agent.start)
        case "pause" if agent.running:
            agent.pause()
            world.after(lasts_s, agent.resume)
        case "cut":
            host.set_cut(True)
            world.after(lasts_s, host.set_cut, False)
        case "full" | "syncs" as how:
            fault = "full" if how == "full" else "fails_syncs"
            setattr(drive, fault, True)
            world.after(lasts_s, setattr, drive, fault, False)
        case "stall":
            drive.stalled_until = world.now + lasts_s
        case "leader" if leader and all(node.running for node in site.fleet.nodes(SITE)):
            leader.kill() if chance.random() < 0.5 else leader.power_off()
            world.after(min(lasts_s, 3), leader.start)


def newest_of(archives):
    return max(archives, key=lambda archive: archive[0].rank)[1].values


@pytest.mark.parametrize(
    "seed", [1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 25))]
)
def test_no_guest_is_newer_than_the_archives(make_rack, monkeypatch, seed):
    monkeypatch.setattr(stream, "PIECE_BYTES", 4000)
    monkeypatch.setattr(stream, "MIN_LOG_BYTES", 30_000)
    monkeypatch.setattr(stream, "LOG_TO_STATE", 0)
    monkeypatch.setattr(compaction, "KEPT_ENTRIES", 0)
    site = make_rack(HOSTS, seed)
    world, chance = site.world, site.world.random_for("storm")
    site.admin.set_limits(site.tenant.project_id, instances=500, cores=500, ram=1 << 20).expect(200)

    def count_guests():
        return sum(len(host.running()) for host in site.rack)

    for _ in range(chance.randint(10, 60)):
        upset(site, chance)
        site.tenant.begin_launch(1, SITE)
        world.run_for(chance.choice((0.003, 0.05, 0.4, 1.5)))
    # The power fails everywhere, at the very moment when one more guest has started.
    before = count_guests()
    for _ in range(60):
        if count_guests() == before:
            site.tenant.begin_launch(1, SITE)
            world.try_until(lambda: count_guests() > before, 0.5)
    assert count_guests() > before
    for node in site.fleet.nodes(SITE):
        node.power_off()
        node.is_out_of_service = True
    for host in site.rack:
        host.agent.power_off()
    world.run_for(13)
    for host in site.rack:
        host.agent.start()
    world.run_for(1)

    holders = [host.agent for host in site.rack if host.agent.program.archive.files.extents]
    archives = [replayed(site.fleet, agent) for agent in holders]
    guests = {(host.name, server_id) for host in site.rack for server_id in host.running()}
    prefix = Claim.schema.primary.prefix
    for heard in combinations(archives, len(archives) - 1):
        rows = (row for key, row in newest_of(heard).items() if key.startswith(prefix))
        assert guests <= {(c.host, c.server_id) for c in map(Claim.schema.decode, rows)}
