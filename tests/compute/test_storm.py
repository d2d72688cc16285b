"""Random actions against failing hypervisors, fences, and restarts of the agent and the leader."""

import random

import pytest

from simulation.fleet.client import IMAGE_ID
from skerry.models.hosts import Address, Claim
from skerry.models.operations import SET_ASIDE
from skerry.models.servers import History, Server, UnconfirmedResize
from skerry.runtime.errors import Conflict
from tests.compute.sites import cores_used

STEPS = 250
ACTIONS = [
    *[("resize", {"flavorRef": f"c{cores}"}) for cores in (1, 2, 4, 8)],
    *[(name, None) for name in ("confirmResize", "revertResize", "migrate") * 2],
    ("os-stop", None),
    ("os-start", None),
    ("reboot", {"type": "HARD"}),
    ("rebuild", {"imageRef": IMAGE_ID}),
    ("evacuate", {}),
]


class Storm:
    def __init__(self, site, seed):
        self.site, self.chance = site, random.Random(seed)
        self.hosts = [host.name for host in site.hypervisor.hosts]
        self.servers = []
        self.ever_fenced = set()
        # A fence here switches nothing off, so these run on until their hosts obey another order.
        self.given_up = set()

    def step(self):
        site, chance = self.site, self.chance
        roll = chance.random()
        if roll < 0.15 or not self.servers:
            reply = site.tenant.launch(chance.choice((1, 2, 4)), site.name, networks="auto")
            self.servers += [reply.id] if reply.expect(202, 409).status == 202 else []
        elif roll < 0.25:
            site.tenant.destroy(self.servers.pop(chance.randrange(len(self.servers)))).expect(204)
        elif roll < 0.85:
            reply = site.admin.act(chance.choice(self.servers), *chance.choice(ACTIONS))
            reply.expect(200, 202, 204, 400, 409)
        else:
            self.fault()
        site.world.run_for(chance.choice((0, 0.01, 0.05)))

    def fault(self):
        site, chance = self.site, self.chance
        roll, host = chance.random(), chance.choice(self.hosts)
        if roll < 0.5:
            faults = {f"{verb}_ms": chance.choice((0, 20, 200)) for verb in ("boot", "change")}
            for verb in ("boot", "change", "remove"):
                faults[f"{verb}_fails_on"] = tuple(chance.sample(self.hosts, chance.choice((0, 1))))
            site.misbehave(remove_ms=chance.choice((0, 50)), **faults)
        elif roll < 0.65:
            site.agent.kill()
            site.agent.start()
        elif roll < 0.7:
            leader = site.fleet.leader(site.name)
            leader.kill()
            leader.start()
            site.fleet.wait_until_serving()
        elif roll < 0.9:
            # As an operator must, stop the host's work before giving the word that it is off.
            site.agent.kill()
            site.change(host, fenced=True)
            self.ever_fenced.add(host)
            if chance.random() < 0.7:
                site.run(site.hosts.evacuate(None, site.host(host)))
            guests = site.hypervisor.guests(host)
            self.given_up |= {(host, each) for each in guests if self.is_told_to_end(host, each)}
            site.change(host, fenced=False)
            site.agent.start()
        else:
            # A fence leaves it down until its agent, which has just started, is heard.
            try:
                site.run(site.hosts.drain(None, site.host(host)))
            except Conflict as refusal:
                assert host in self.ever_fenced and "is down" in refusal.message
                site.world.run_until(lambda: site.host(host).up, 5)
                site.run(site.hosts.drain(None, site.host(host)))
            site.change(host, disabled=False)

    def check(self):
        site = self.site
        assert site.hypervisor.overcommit_attempts == []
        for server_id in self.servers:
            running = [h for h, g in site.guests_of(server_id).items() if g.power == "running"]
            claims = [site.store.get(Claim, host, server_id) for host in running]
            assert None not in claims
            assert sum(not self.is_written_off(claim) for claim in claims) <= 1

    def is_written_off(self, claim):
        """By a fence. One end of a revert keeps its claim, and is told to stop or be removed."""
        guest = self.site.hypervisor.guest(claim.host, claim.server_id)
        return claim.tombstone or (
            (claim.host, guest) in self.given_up and self.is_told_to_end(claim.host, guest)
        )

    def is_told_to_end(self, host, guest):
        claim = self.site.store.get(Claim, host, guest.server_id)
        return claim and claim.guest and (claim.is_removal or claim.guest.operation is SET_ASIDE)


def run_storm(site, seed):
    storm = Storm(site, seed)
    for _ in range(STEPS):
        storm.step()
        storm.check()
    site.misbehave()
    site.world.run_until(lambda: not any(server.task for server in site.store.query(Server)), 90)
    site.mend()
    assert site.findings() == []

    for server_id in storm.servers:
        site.tenant.destroy(server_id).expect(204)
    site.world.run_until(lambda: not site.store.query(Claim).count(), 90)
    for kind in (Server, Address, History, UnconfirmedResize):
        assert site.store.query(kind).all() == []
    assert cores_used(site.tenant) == 0
    site.assert_books_balance()


@pytest.mark.parametrize(
    "seed", [*range(3), *(pytest.param(n, marks=pytest.mark.slow) for n in range(3, 60))]
)
def test_nothing_runs_twice_overflows_or_leaks(make_site, seed):
    run_storm(make_site(seed=seed, hosts=4, host_vcpus=12), seed)


def test_while_every_disk_stalls_requests_end_in_time_and_the_books_then_balance(site):
    doomed, world = site.tenant.boot(), site.world
    site.misbehave(remove_ms=1000)
    site.tenant.destroy(doomed).expect(204)
    for node in site.fleet.nodes(site.name):
        node.drive.stalled_until = world.now + 60
    launch = site.tenant.begin_launch(1, site.name, key="k")
    launch.result().expect(504)
    assert launch.ended_at - launch.began_at < 10
    world.run_for(70)
    site.tenant.wait_for(doomed, "DELETED")
    site.tenant.wait_for(site.tenant.launch(1, site.name, key="k").expect(202).id, "ACTIVE")
    assert site.cores_that_fit() == sum(host.vcpus for host in site.hypervisor.hosts) - 1
    world.run_for(2)
    site.assert_books_balance()
