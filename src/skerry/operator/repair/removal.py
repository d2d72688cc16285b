"""Putting machines out of the fleet: until they enrol again, or with their site for good."""

import asyncio
from collections.abc import Iterable

from msgspec.structs import replace

from skerry.compute.site.host_admin import HostAdmin, several_hosts
from skerry.models.hosts import Host
from skerry.net.topology import Group, group_of
from skerry.operator.install.inventory import Machine
from skerry.operator.install.token_keys import only_signing_with
from skerry.operator.repair.crew import Crew, listed
from skerry.operator.repair.last_copies import hand_over
from skerry.runtime.errors import Conflict, Invalid, NotFound, SkerryError
from skerry.store.interface import Status

# A leader leaves a silent replica out within 2 s, and may first have to be elected.
LEFT_OUT_WITHIN_S = 4.0


async def revoke(crew: Crew, machines: list[Machine]) -> None:
    """Their certificates, and the tokens that they signed, stop working."""
    nodes = [machine for machine in machines if machine.group]
    agents = [machine for machine in machines if not machine.group]
    sites = await _sites_that_need(crew, agents, {node.name for node in nodes})
    needed = [agent for agent in agents if agent.site in sites]
    await _revoke_at_once(crew, [machine for machine in machines if machine not in needed])
    if needed:
        await asyncio.sleep(LEFT_OUT_WITHIN_S)
        await _revoke_at_once(crew, needed)
    await crew.publish()


async def _sites_that_need(crew: Crew, agents: list[Machine], nodes: set[str]) -> set[str]:
    """Those that go on without these nodes, once their witnesses have noted who is left out."""
    sites = set[str]()
    for site in sorted({agent.site for agent in agents} & set(map(group_of, nodes))):
        for status in (await crew.statuses(site)).values():
            if isinstance(status, Status) and status.witnesses:
                keeps_majority = 2 * len(set(status.voters) - nodes) > len(status.voters)
                sites |= {site} if keeps_majority else set()
    return sites


async def _revoke_at_once(crew: Crew, machines: list[Machine]) -> None:
    regions = {machine.group for machine in machines if machine.role == "region"}
    statuses = {region: await crew.statuses(region) for region in sorted(regions)}
    with crew.register.transaction():
        for region, found in statuses.items():
            _keep_majority(crew, region, found.values(), {machine.name for machine in machines})
        for machine in machines:
            group = crew.group(machine.home).revoking(machine.name)
            group = group.with_hosts((host.name for host in machine.hosts), are_revoked=True)
            crew.save(group.changing(machine.name, only_signing_with))
            crew.register.put_machine(machine)
    # A group's own nodes first: they trust one another most, and may be cut off from the regions.
    for home in dict.fromkeys(machine.home for machine in machines):
        for name, cause in (await crew.brief(home)).items():
            crew.tell(f"{name} will learn of it from the directory: {cause}")


def _keep_majority(
    crew: Crew, region: str, statuses: Iterable[Status | SkerryError], leaving: set[str]
) -> None:
    """Both of the voters with good certificates, and of those among them that work now."""
    group, heard = crew.group(region), [s for s in statuses if isinstance(s, Status)]
    voters = max(heard, key=lambda status: status.commit).voters if heard else ()
    voters = voters or tuple(member.name for member in group.members)
    enrolled = {machine.name for machine in crew.machines([group])}.intersection(voters)
    working = enrolled.intersection(status.name for status in heard if not status.recovering)
    for counted in (enrolled, working):
        if 2 * len(counted - leaving) <= len(voters) < 2 * len(counted):
            absent = listed(set(voters) - counted)
            advice = f"Bring back {absent} first, or replace" if absent else "Replace"
            raise Conflict(
                f"{region} would lose its majority, and could not spread the news. Nothing was "
                f"changed. {advice} its nodes one at a time, with `skerry group replace`."
            )


async def host_named(crew: Crew, name: str) -> Host:
    """A name that begins with a site's is looked for there first, but its host may have moved."""
    admin = HostAdmin(crew.operator.homes)
    try:
        host = (await admin.named(None, name)).host
    except NotFound:
        raise NotFound(f"The fleet has no host {name}. See `skerry host list`.") from None
    for agent in crew.machines(crew.groups()):
        if agent.site != host.site and any(spec.name == name for spec in agent.hosts):
            twins = [twin for twin in await admin.at_site(None, agent.site) if twin.name == name]
            if twins:
                raise several_hosts(name, [host, *twins])
    return host


async def remove_host(crew: Crew, name: str) -> None:
    """An agent that runs no other host is revoked, or it would register this one again."""
    try:
        host = await host_named(crew, name)
    except NotFound:
        # An earlier run may have stopped before it revoked the agent.
        if not (agents := _sole_agents(crew, name)):
            raise
    else:
        await HostAdmin(crew.operator.homes).remove(None, host)
        agents = [agent for agent in _sole_agents(crew, host.name) if agent.site == host.site]
    for agent in agents:
        await revoke(crew, [agent])
        crew.register.remove_machine(agent.name)


def _sole_agents(crew: Crew, host: str) -> list[Machine]:
    return [m for m in crew.register.machines() if [each.name for each in m.hosts] == [host]]


async def retire(crew: Crew, name: str, give_up_data: bool = False) -> list[str]:
    """Returns the images that were given up."""
    site, given_up = crew.register.group(name), list[str]()
    if site.kind != "site":
        raise Invalid(f"{name} is a region, and this needs a site. See `skerry region retire`.")
    if not site.retired:
        _require_gone(crew, name, await crew.statuses(name))
        given_up = await hand_over(crew, name, give_up_data)
        statuses = await crew.statuses(name)  # It may have returned meanwhile.
        with crew.register.transaction():
            _require_gone(crew, name, statuses)
            crew.save(as_retired(crew, crew.register.group(name)))
            for machine in crew.register.machines():
                if machine.site == name:
                    crew.register.remove_machine(machine.name)
        for image_id in given_up:
            crew.tell(f"gave up the image {image_id}, which no site that answers has")
    await crew.publish()
    return given_up


def as_retired(crew: Crew, site: Group) -> Group:
    now_ms = int(crew.rpc.runtime.clock.wall() * 1000)
    has_agents = any(m.site == site.name and not m.group for m in crew.register.machines())
    return replace(site, retired=True, retired_at_ms=now_ms, was_emptied=not has_agents)


def _require_gone(crew: Crew, name: str, statuses: dict[str, Status | SkerryError]) -> None:
    """Its rights go to other sites, so a site that still ran could spend them a second time."""
    guests = [m.name for m in crew.register.machines() if m.role == "region" and m.site == name]
    if guests:
        raise Conflict(
            f"{listed(guests)} stands at {name}. Nothing was changed. Move it first, with "
            "`skerry group replace NODE --site OTHER --address HOST:PORT`."
        )
    if hubs := [
        each.name for each in crew.register.groups() if each.parent == name and not each.retired
    ]:
        raise Conflict(
            f"{name} is the parent of {listed(hubs)}. Nothing was changed. Give them another "
            f"first, with `skerry site set-parent --from {name}`."
        )
    if alive := [member for member, status in statuses.items() if isinstance(status, Status)]:
        raise Conflict(
            f"{name} is not gone: {listed(alive)} answered. Nothing was changed. Stop its nodes "
            f"first, or if they are out of your hands, run `skerry revoke --site {name}`."
        )
