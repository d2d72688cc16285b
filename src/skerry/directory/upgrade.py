"""How a group records its format, and how a region learns that every group uses it."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from skerry.mapper import Homes, Reader, Transaction
from skerry.models.directory import User
from skerry.models.formats import GroupFormat, fleet_uses, group_uses
from skerry.net.rpc import Method, any_node, regions
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError
from skerry.runtime.release import FORMAT, V0_8, V0_9

ASK_EVERY_S = 2.0
RECORD_WITHIN_S = 0.25
GROUPS_AT_ONCE = 16

_USES_FORMAT = Method[int, bool]("directory.uses_format", int, bool)


def keep_format(homes: Homes) -> None:
    """The record's commit proves that a majority has stored the format that its leader had."""

    def record(tx: Transaction) -> None:
        for number in range(V0_8, homes.replica.format + 1):
            if not group_uses(tx, number):
                tx.put(GroupFormat(number=number))

    async def record_once_adopted() -> None:
        while not group_uses(homes.local, FORMAT):
            await asyncio.sleep(RECORD_WITHIN_S)
            if homes.replica.format >= FORMAT:
                with suppress(SkerryError):
                    await homes.write_now(record)

    async def answer(_: object, number: int) -> bool:
        return group_uses(homes.local, number)

    homes.before_leading(record)
    homes.while_leading(record_once_adopted)
    homes.rpc.serve(_USES_FORMAT, answer, regions)
    # An older node that its own group shuts out would still serve its clients through others.
    homes.rpc.shuts_out.append(lambda peer: any_node(peer) and fleet_uses(homes.local, FORMAT))
    # Every site of a new fleet would otherwise dial the founding region before it has any copy.
    homes.rpc.use_regions_doors_when(
        lambda: fleet_uses(homes.local, V0_9) or not fleet_uses(homes.local, 0)
    )


def is_new_fleet(reader: Reader) -> bool:
    """One with no user yet has no older node."""
    return not (reader.restored_at or reader.query(User).first())


async def until_all_use_format(homes: Homes, is_known: Callable[[], bool]) -> None:
    """A silent group is awaited until it is retired, as it would drop what it does not know."""
    using = set[str]()
    while not is_known() and (some := _groups_besides(homes, using)[:GROUPS_AT_ONCE]):
        found = await asyncio.gather(*map(partial(_uses_format, homes), some))
        using |= {group.name for group, does in zip(some, found, strict=True) if does}
        if not all(found):
            await asyncio.sleep(ASK_EVERY_S)


def _groups_besides(homes: Homes, done: set[str]) -> list[Group]:
    groups = homes.topology.regions() + homes.topology.served_sites()
    return [group for group in groups if group.is_enrolled and group.name not in done]


async def _uses_format(homes: Homes, group: Group) -> bool:
    """One member's word is enough, as it speaks of a committed record."""

    async def ask(name: str) -> bool:
        with suppress(SkerryError):
            return await homes.rpc.call(name, _USES_FORMAT, FORMAT, ASK_EVERY_S)
        return False

    return any(await asyncio.gather(*(ask(member.name) for member in group.members)))
