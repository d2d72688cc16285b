"""The background work that must finish."""

from collections.abc import Callable
from functools import partial

import pytest

from simulation.fleet.client import COMPUTE, Client
from skerry.compute.idempotency import key_life
from skerry.directory import project_region, trimming
from skerry.directory.beat import BEAT_S
from skerry.mapper import Reader
from skerry.models.directory import LogEntry, Project
from skerry.models.servers import LaunchKey, LaunchRoute, Server
from skerry.quota import mail
from skerry.quota.notes import Pay
from tests.api.things import IDENTITY, Things
from tests.quota.probes import fill, ledger_of, remove
from tests.quota.test_lost_payments import kill_as_it_is_paid
from tests.quota.test_repair import back_up, restore, retire
from tests.waits.requests import Prepare, asking, in_a_group, launching, tenant_with_servers
from tests.waits.stage import ROUND_TRIP_S, SETTLE_S, Stage, Trial, Work

# In place of the minutes for which keys and deletions are kept.
KEPT_S = 6.0
LISTING_BOUND_S = 5.0
JOBS: dict[str, Prepare] = {}


def shorten_timers(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(key_life, "KEY_LIFE_S", KEPT_S)
    patch.setattr(trimming, "ROUND_S", KEPT_S)


def job(name: str) -> Callable[[Prepare], Prepare]:
    return lambda prepare: JOBS.setdefault(name, prepare)


def _records(stage: Stage, group: str) -> Reader:
    return stage.fleet.leader(group).program.homes.local


def _deleting(tenant: Client, server: str, has_ended: Callable[[], object]) -> Callable[[], Work]:
    def begin() -> Work:
        assert not has_ended()
        tenant.begin_destroy(server)
        return Work(has_ended)

    return begin


@job("booting a server")
def _(stage: Stage) -> Trial:
    tenant, site = tenant_with_servers(stage, stage.entry), _records(stage, stage.entry)

    def begin() -> Work:
        server = tenant.launch(site=stage.entry).expect(202).id
        return Work(lambda: (row := site.get(Server, server)) and row.status == "ACTIVE")

    return Trial(begin, stage.entry)


@job("removing a deleted server")
def _(stage: Stage) -> Trial:
    tenant, site = tenant_with_servers(stage), _records(stage, stage.entry)
    server = tenant.boot(1, stage.entry)
    return Trial(
        _deleting(tenant, server, lambda: not site.get(Server, server)), stage.entry, timer_s=1
    )


@job("forgetting a key")
def _(stage: Stage) -> Trial:
    tenant, site = tenant_with_servers(stage), _records(stage, stage.entry)
    server = tenant.boot(1, stage.entry, key="key")
    begin = _deleting(tenant, server, lambda: not site.get(LaunchKey, tenant.project_id, "key"))
    return Trial(begin, stage.entry, timer_s=2 * KEPT_S)


@job("forgetting where a key's launch went")
def _(stage: Stage) -> Trial:
    tenant, site = tenant_with_servers(stage, cores=1000), _records(stage, stage.entry)
    for _ in range(stage.fleet.layout.hosts):
        tenant.boot(stage.fleet.layout.host_vcpus, stage.entry)
    server = tenant.boot(key="key")
    home = tenant.show(server).server["OS-EXT-AZ:availability_zone"]
    begin = _deleting(tenant, server, lambda: not site.get(LaunchRoute, tenant.project_id, "key"))
    return Trial(begin, stage.entry, home, timer_s=3 * KEPT_S)


@job("trimming a region's log")
def _(stage: Stage) -> Trial:
    fleet = stage.fleet
    admin, project = fleet.admin.at(stage.entry), Things(fleet, fleet.admin, "old").spare_project
    region = _records(stage, project_region(fleet.operator.program.topology, project))

    def has_deletions() -> bool:
        return any(
            entry.body is None and entry.kind == Project.schema.name
            for entry in region.query(LogEntry)
        )

    admin.delete(f"{IDENTITY}/projects/{project}").expect(204)
    assert has_deletions()
    return Trial(lambda: Work(lambda: not has_deletions()), stage.entry, timer_s=2 * KEPT_S)


@job("copying a change of the directory to a site")
def _(stage: Stage) -> Trial:
    return _copy_a_change(stage, into_the_beat_s=BEAT_S / 2)


@job("copying a change of the directory that is made just after a beat")
def _(stage: Stage) -> Trial:
    return _copy_a_change(stage, into_the_beat_s=ROUND_TRIP_S / 10)


def _copy_a_change(stage: Stage, into_the_beat_s: float) -> Trial:
    """It reaches its home so long after that has answered the other regions."""
    wall_s = stage.fleet.operator.runtime.clock.wall()
    stage.world.run_for((into_the_beat_s - ROUND_TRIP_S / 2 - wall_s) % BEAT_S)
    admin, site = stage.fleet.admin.at(stage.entry), _records(stage, stage.other)

    def begin() -> Work:
        admin.begin("POST", f"{IDENTITY}/projects", {"project": {"name": "new"}})
        return Work(lambda: site.query(Project).where(name="new").first())

    return Trial(begin, stage.entry, stage.other)


@job("bringing a new server to the listings of another site")
def _(stage: Stage) -> Trial:
    tenant, world = tenant_with_servers(stage, stage.other), stage.world

    def begin() -> Work:
        due = world.now + LISTING_BOUND_S
        server = tenant.at(stage.other).launch(site=stage.other).expect(202).id
        return Work(
            lambda: world.now >= due,
            lambda: "" if server in tenant.list().body.decode() else "it is not listed",
        )

    return Trial(begin, stage.entry, stage.other, timer_s=LISTING_BOUND_S)


@job("healing a lost payment")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, instances=11, cores=11)
    remove(tenant, fill(tenant, stage.third))
    remove(tenant, fill(tenant, stage.other)[1:])
    stage.settle()
    kill_as_it_is_paid(stage.fleet, tenant, stage.entry, Pay, pytest.MonkeyPatch())
    send = launching(cores=8, site=stage.entry)
    return asking(stage, tenant, 202, send, home=stage.other)


@job("the recount after a retirement")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, stage.other, cores=2)
    # Handshakes are not counted, and this ledger may never have had a word for some far site.
    leader = stage.fleet.leader(ledger_of(tenant))
    post = partial(leader.program.homes.rpc.post, is_urgent=False)
    for site in stage.fleet.sites:
        leader.call(post, site, mail.POST, (0, False, []))
    stage.world.run_for(1)
    retire(stage.fleet, stage.other)
    return asking(stage, tenant, 202, launching(site=stage.entry))


@job("finding an affinity group's site after its region's restore")
def _(stage: Stage) -> Trial:
    fleet, (tenant, group) = stage.fleet, in_a_group(stage, "affinity")
    region = fleet.operator.program.topology.region_for_name(group).name
    restore(fleet, region, back_up(fleet, region))
    stage.world.run_for(4 * SETTLE_S)
    tenant.get(f"{COMPUTE}/os-server-groups/{group}").expect(200)
    # Handshakes are not counted, and an idle link to a node that lost power looks open until used.
    spare = {"server_group": {"name": "spare", "policy": "affinity"}}
    tenant.post(f"{COMPUTE}/os-server-groups", spare).expect(200)
    stage.settle()
    return asking(stage, tenant, 202, launching(site=stage.entry, group=group))
