"""Ways to look at a project's quota from outside."""

from simulation.fleet import Fleet
from simulation.fleet.client import Client
from skerry.directory import project_region
from skerry.monitoring.quota_survey import Usage, survey

HUB, NEAR, FAR = "site-001", "site-005", "site-010"
# Longer than it takes idle rights to be spread.
SETTLE_S = 3.0


def usage(tenant: Client, site: str = "site-004") -> Usage:
    process = tenant.fleet.endpoint(site)
    caller = process.run(process.program.tokens.authenticate(tenant.token))
    inquirer = process.call(process.program.quota.inquirer, caller, tenant.project_id)
    return process.run(survey(inquirer, process.run(inquirer.ledger())))


def idle_cores(tenant: Client, holder: str) -> int:
    return sum(h.idle.cores for h in usage(tenant).holdings if h.holder == holder)


def ledger_of(tenant: Client) -> str:
    return project_region(tenant.fleet.operator.program.topology, tenant.project_id)


def settle_at(tenant: Client, site: str, servers: int = 2) -> list[str]:
    """Launch one-core servers at a site, which then holds idle rights too."""
    tenant.fleet.world.run_for(SETTLE_S)
    ids = [tenant.at(site).boot(1, site) for _ in range(servers)]
    tenant.fleet.world.run_for(SETTLE_S)
    assert idle_cores(tenant, site) > 0
    return ids


def fill(tenant: Client, site: str, until: int = 403) -> list[str]:
    """Launch one-core servers until one is refused, which must be with that status."""
    ids = []
    while (reply := tenant.at(site).launch(1, site)).status == 202:
        ids.append(reply.id)
    reply.expect(until)
    return ids


def remove(tenant: Client, server_ids: list[str]) -> None:
    for server_id in server_ids:
        tenant.destroy(server_id).expect(204)
    for server_id in server_ids:
        tenant.wait_for(server_id, "DELETED")


def count(fleet: Fleet, site: str, name: str) -> int:
    return fleet.leader(site).runtime.counts[name]
