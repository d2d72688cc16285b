"""Replacing the keys that sign users' tokens, without refusing a good token.

A new key is in every reachable node's map before it signs anything, and an old one stays there for
as long as a token that it signed can live.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from skerry.directory.sign_in import TOKEN_LIFE_S
from skerry.net.topology import Group, Member
from skerry.node.care.orders import Inspect, MakeTokenKey, Report, UseTokenKey
from skerry.node.install.inventory import Machine
from skerry.node.repair.crew import Crew, Failures, listed

# Checking a token may try each of its signer's keys.
MAX_KEYS_PER_NODE = 4


async def rotate(crew: Crew, groups: list[Group], *, withdraw_old: bool) -> Failures:
    nodes = [machine for machine in crew.machines(groups) if machine.group]
    offers, failures = await crew.order_all(nodes, MakeTokenKey())
    await _publish_keys(
        crew, groups, {m.name: _widened(m, offers[m.name]) for m in _members(groups, offers)}
    )
    await _until_fleet_knows(crew)

    async def switch(node: Machine) -> Report:
        return await crew.order(node, UseTokenKey(offers[node.name].next_token_key or b""))

    switched, late = await crew.each([node for node in nodes if node.name in offers], switch)
    crew.tell(f"{len(switched)} of {len(nodes)} nodes sign with a new key")
    if withdraw_old:
        await _publish_keys(crew, groups, {n: (r.token_key or b"",) for n, r in switched.items()})
    return failures | late


def _members(groups: list[Group], names: Mapping[str, object]) -> list[Member]:
    return [member for group in groups for member in group.members if member.name in names]


def _widened(member: Member, offer: Report) -> tuple[bytes, ...]:
    """Newest first. A key before the current one matters only while the current one is young."""
    earlier = member.token_keys if offer.token_key_age_s < TOKEN_LIFE_S else ()
    keys = dict.fromkeys(key for key in (offer.next_token_key, offer.token_key, *earlier) if key)
    return tuple(keys)[:MAX_KEYS_PER_NODE]


async def _publish_keys(
    crew: Crew, groups: list[Group], keys: Mapping[str, tuple[bytes, ...]]
) -> None:
    with crew.register.transaction():
        for name in (group.name for group in groups):
            group = crew.group(name)
            members = (replace(m, token_keys=keys.get(m.name, m.token_keys)) for m in group.members)
            crew.save(replace(group, members=tuple(members)))
    await crew.publish()


async def _until_fleet_knows(crew: Crew) -> None:
    wanted = sum(group.version for group in crew.register.groups())
    behind = [machine for machine in crew.machines(crew.groups()) if machine.group]

    async def obstacle() -> str | None:
        reports, _ = await crew.order_all(behind, Inspect())
        late = [name for name, report in reports.items() if report.map_version < wanted]
        behind[:] = [node for node in behind if node.name in late]
        return f"{listed(late)} has an older map; see `skerry group refresh`." if late else None

    await crew.until("the new keys to spread", obstacle)
